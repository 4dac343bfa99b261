# Simulating failover

## The problem

The simulation ran a hand copy of the agent's failover code, which had drifted, and assumed that deaths were declared rightly. No fault
lasted over 4 s. The copy went in ba4c42d. The real `failover.Member`, `Detector` and `Verdicts` run in its place.

## The design

- **Three kinds of run.** 70% are a second or so of faults, as before. 24% last up to 25 s, with slower clients and a grace of 4 to 12 s. 6% have one row
  of the table in the promises, and check times as well. The real timers are used; only the grace period is set.
- **A death excuses resets, so each is judged,** against the heartbeats that really got through.
- **Heartbeats are calls, not events,** and end once the fleet is at rest.

## What it found

Seeds replay only on the code of their moment.

| seed | what went wrong | cost | fixed in |
|---|---|---|---|
| 9993 | A source whose commit was unacknowledged answered a successor's copy of a new client's first ACK. | reset | 5935cf4 |
| 32764, 84706 | A contested tuple was decided by the ledger, which a forged or repeated SYN could fool. Both sides now ask their kernels. | reset | c9025d2 |
| 3203 | A commit to a dead target, and no third gateway: no successor until the grace period ended. | new clients | c9025d2 |
| 1615, 13385, 88037, 10061 | A dead gateway's records, a socket or an intent was left for good. | endless drain, or litter | c9025d2 |
| 77239 | After a wipe a gateway raised its claim, and knew nothing of the stragglers that a lost successor had left. | reset | d0a40ec |
| 351206 | A gateway ceded to a claim that no front could see yet, and was drained. | wrong exit 0 | d0a40ec |
| 32272 | Two holders listed the same tuples, and each waited for the other's follow-up. | endless drain | d0a40ec |
| 134000 | A stale front did not know that many were unheard, and confirmed a death. | reset | d0a40ec |
| 310521, 1953 | A moved TIME_WAIT, and a cookie that outlived its agent, had no age. | reset | d0a40ec, 6b6162a |
| 267624, 351518, 348874, 382810 | Cookies that a cession or an earlier cookie cut short; a look at the kernel from before a pause; two workers both told to let go. | reset | 2052969 |
| 400693 | A bucket came and went while a stale front held a drain's barrier. | wrong exit 0 | e7c1629 |
| 492389 | A cession forgot a TIME_WAIT that had come with the bucket. | reset of a last FIN | 31a4c4c |
| 724338 | After a wipe, a stale owner and its lost successor's target both claimed the floor plus one. | two owners | 0fdfc9a |
| 824418, 772165 | A SYN answered just as its tuple was given away; a fresh cookie ended for an old one's age. | reset | 0fdfc9a |

## Where I was wrong

- I proposed to settle unknown ages by which socket heard its client last. A machine that thaws wakes to old packets, so [ages are kept](socket-ages.md) instead.
- Forged SYNs reset connections with no failover at all, when they landed on a tuple's next handshake. So does plain TCP. They now aim only at live connections.
- My judge of deaths counted gateways that a front still took for drained, or had only just heard of.
- Operators that rebooted every other gateway each second starved any successor, since a new agent waits 3.3 s before it inherits. The timed runs drain each once.
- A drain does wait for a dead gateway if its only target is a party to an undecided handoff with it. That is not fixed, and the timed runs leave it out.

## The last run

`make sim` at 0fdfc9a, on at most 12 shared cores: seeds 1 to 1,000,000 in 633 s, with no violation. The first 20,000 cover 93.7% of
the statements of `handoff` and `failover`.

| in all | |
|---|---|
| handoffs committed; connections moved; checked to their end | 4,755,087; 4,971,557; 9,267,548 |
| faults; power losses; stores wiped | 8,390,590; 1,022,155; 759,347 |
| gateways unheard; heard again; declared dead while running | 555,978; 344,492; 37,959 |
| forged SYNs; new clients timed | 4,553,838; 97,764 |

Those seeds are the ones that I had been fixing. Earlier passes over them found nine failures, so expect about that many in a fresh million.
[What it does not model](../../docs/lab/simulation.md#the-simulation).
