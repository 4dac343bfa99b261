# E12: the kernel's list of sockets could skip one

**Found by:** a tester of 63ae1b46, as a lead. It has been shown only with a table of 128 chains, while half of 2,000 sockets closed: the list lacked up to several of the others.

**Cause.** Between two messages, the kernel remembers its place as a count along one chain. If a socket before that place goes, the next is passed over.
The agent depends on the list only for a socket that no worker reports and that the gate's notes lack.

**Fix** (`sockdiag/list.go`). A socket can be skipped only at a seam between two messages. So a list of more than one is made again with messages of another size, and the two are joined.
The sockets that both have show whether each seam of one fell inside a message of the other. If not, there is a third size, and a fourth.

**Test.** `TestAListHasEverySocketThatOutlastsIt`, which now closes sockets during every dump.

**Cost.** A list of over some 200 sockets takes twice as long, and one of 60,000 often three times. In a flood that can be in a freeze. Four more descriptors for each user of the list.

**Limits of the proof.** Four dumps may all have a seam in one place, and the kernel also takes a chain of over 16 sockets in parts. A socket there is lost only if each dump skips it, for a different close.

**Wrong guess.** That a second list could only make it rarer. That is so only if nobody looks at where the messages end.

## E12b: the fourth dump was believed, whole or not

Only a replayed kernel has been seen to skip a socket four times. But the list knew that it might lack one, and said nothing.

**Fix.** It goes round the four sizes up to four times, and then returns an error, which stops the agent. None of 300 lists of 18,000 churning sockets had needed over four dumps.

**What lost.** The plain rule, "repeat until whole", would have stopped agents that had lost nothing, in two cases that no size changes:

| case | why it is never whole | rule |
|---|---|---|
| The whole list is 3 to 4 KiB, some thirty sockets | It looks like a page that the kernel filled, so its end counts as a seam | That guess is made only in the first four dumps |
| The kernel is short of memory, and sends a page at a time | In a quiet table every dump has the same seams | After four dumps, two in a row with the same sockets are believed |

Asking for more attributes would move those seams, but a TIME_WAIT has none to give.

**Tests.** `TestAListHasASocketThatManyDumpsSkip`, `TestAListThatEveryDumpMayHaveSkippedIsAnError`, and for the two cases `TestSeamsThatNoSizeMovesFailNoList`.

**Limits of the proof.** The kernel also counts sockets that it does not list, such as the other family's. If one of those closes at the same seam in every dump, the table looks quiet.
