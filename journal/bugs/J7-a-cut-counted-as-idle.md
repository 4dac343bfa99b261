# J7 and J8: a cut counted as idle

**Found by:** testers, who are models, on the real programs.

**How it showed:** With `idle-timeout: 10s`, clients that never stopped sending were reset as idle in three ways.

| case | why the agent's record of cuts did not help |
|---|---|
| J7: a gateway was cut off for 15 s, and then drained | The target's agent knew of no cut, and the clients' TCP was still backing off |
| J8: for 30 s nothing that the gateway sent arrived | It still heard the fronts, so its lease never lapsed |
| With `http`, a client that had no leg met a cut of 15 s | That wait had a timer of its own, which never asked |

**Cause:** Silence was taken to show that a peer had nothing to say, unless the agent knew better.

**Fix:** From half of its timeout on, a pair's sockets are asked whether their peers owe TCP an answer (`proxy/edge/unheard.go`). If one does, the time begins again after as long as that silence, which bounds the peer's own backoff. The allowance travels in a section of the state that older edges pass over.

| evidence | outcome |
|---|---|
| Output that is being sent again | Used. But a client that only talks is owed nothing |
| TCP's count of unanswered probes | One may just be on its way. And by reading the kernel, a keepalive that the gate drops is not counted |
| **A silence longer than the keepalive's time, an eighth and one RTO** | Used. Keepalives are brought forward to half of the timeout if that is under 15 s |
| One look at the timeout's end | A cut of 8 s has healed by 10 s, and the client next tries at 12.6 s. A cut that ends within the first half has been tried again by the end |

We meant to delete the agent's record. It stays for a host that stood still, whose keepalives are answered as soon as it runs again. The agent does not say when its allowance ends, so a pair that leaves during one takes 2 minutes.

The same reading found that the timeout dropped what [J3](J3-evicting-an-ended-stream.md) did: a stream that its client had ended, behind a slow backend. So did `retire`. Both now spare such a pair.

**Tests:** `TestAPeerThatDoesNotAnswerIsNotIdle`, `TestWhatExcusesAPairMovesWithIt`, `TestAWebClientThatDoesNotAnswerKeepsItsTimeForARequest` and `TestAStreamThatItsClientHasEndedIsNotDroppedAsIdle`.

**Cost:** A peer that has vanished keeps its pair for about 160 s, however short the timeout. A quiet pair costs six system calls at each of ten looks in the second half of its timeout, and a busy one none. The agent is asked at each look, and not only when a pair is overdue.
