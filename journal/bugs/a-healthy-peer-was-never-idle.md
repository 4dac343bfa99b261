# A healthy peer was never idle

**Found by:** a rerun of J22's script, just after the fix of J7 and J8. With `idle-timeout: 5s`, 20 of 20 pairs still worked after 30 idle seconds. No release had this bug.

**Cause.** That fix lowers `TCP_KEEPIDLE` to half of the timeout, and takes a longer silence for a cut. But after a keepalive Linux waits for `TCP_KEEPINTVL`, which is 15 s, even if that one was answered.
So the first keepalive came at 2.5 s and the second 15 s later. The silence between them excused the pair, again and again. The unit tests' timeouts of 1 s passed before a second keepalive fell due.

| option | outcome |
|---|---|
| Lower `TCP_KEEPINTVL` too | Not built. TCP would give up a peer after nine short waits, so a brief cut would end the pair |
| Expect an answer only after the longer of the two | Not built. A timeout under 17 s would again pass before a cut was seen |
| **Set `TCP_KEEPIDLE` again at each look, unless a keepalive is unanswered** | Chosen. That times the next one from the last answer |

**Cost.** One more system call for each socket at each look, in the second half of a timeout of about 30 s or less.

**Test.** `TestAPeerThatAnswersItsKeepalivesIsIdle`. Without the fix, its pair outlives a timeout of 7 s by more than 50 s.
