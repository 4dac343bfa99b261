# The fourteenth check of the promises, for 0.2.0

By a model that wrote none of the product. **It is incomplete.** The million schedules, the 1,000 faults of chaos and the audit on the last code were not done.
No run saw a wrong, repeated or skipped byte. Connections did end, as listed below. The load was 200 to 560, and the ten cores were never idle, so the 200 ms is not shown.

Our mistake was to start the outside checker, five runs of chaos and the simulation together on those cores. They starved one another.

## What ran

| check | product | seed | result |
|---|---|---|---|
| the outside checker, 31 rounds | 1d4926a3, the last | 508213 | The first 8 ran beside chaos: 3 broke promises, and 5 could not be carried out. The other 23 held, `deadly` among them |
| the same again, alone on 12 cores | 1d4926a3 | 508213 | 31 rounds had ended when this was written, and 31 held |
| the audit, 120 rounds | 13cd0c48 for 19; main of a few commits after 4dd932e3 for the rest | 290399; 52011 for 11 | 61 held, 13 were too busy to time, 46 failed |
| a first try of its 9 new rounds | about ad793c38 | 41877 | 2 held. See the last section |
| `TestSchedules` | cc1e2eae | from 914000000 | 100,000 held; then stopped for want of time |
| `TestFloods` | cc1e2eae | from 913000000 | stopped early. 913027931 broke "one sender" by a prompt, as K19f does. The other weathers did not run |
| chaos: plain, `--edge`, `--zones 3`, three gateways, `--grace 5s` | 1d4926a3 | 771301 to 771305 | stopped after about 180 of 1,000 faults, with **no verdict**. Three had spent minutes in `full-target`, which we did not trace |

Chaos cannot make a fleet of three whole hosts. Only the audit has one.

## Relay's own

- **A caller that publishes one message at a time gets about 100 a second.** The audit's GRIP backend is one, and its clients ask for more. The three longest rounds made 91 to 108 a second, which fits the log's 10 ms batches; we did not try without them.
  So the backend's answers took up to minutes. `proxy-patching`, `-agents`, `-log-crashes`, `-backend` and `-outages` failed: moves outlasted a minute, and the proxy closed 297 clients.
- **A slow handshake moves after `move` or `rebalance` has exited 0** with `remaining: 0` and `handshakes` above 0. Seen in `cuts` and `many-hosts`, up to 6 s late. The checker's P37 in `commands` and `roll` (18 s late), and P2 in `edge-agents`, were also brief TLS clients.
- **A pair that is dialled while the agent restarts cannot move,** and made a drain miss its deadline in `edge-deadlines`. This and the last are now known exceptions.
- **S16b:** the drains of `flood-holds-back` and `flood-forgets` did not end in a minute.

## Other connections that ended

| round | clients | evidence |
|---|---|---|
| the checker's `no-daemons` | 2 half-closed | In the one that we read, the starved checker kept its window shut for 61 s, before any fault. That is `Linger` |
| `notice-whole-hosts` | 515 | The lab took 9.8 s from freeze to thaw, where 2.5 was meant and the grace period is 5. The gateway was declared dead |
| `edge-return` | 2, which had got nothing | Each connected as its gateway froze, and the edge reset it 10 s after taking its bytes. That fits a dial's timeout. **Not traced** |

## The other failures

| what | where | whose |
|---|---|---|
| waits of over 2 s, and p99 over 200 ms | most of the failed rounds | Often the host's: the audit's own timer was up to 3.9 s late, and in `stale-front` a client took 2.7 s to see a SYN-ACK that had left at once. In `poor-successors`, `one-way`, `return-to-empty` and `forged-acks` that timer was under 0.3 s late, so **those are not explained** |
| a missed `--within` or `--deadline` | `target-dies`, `bursts`, `many-hosts`, `deadlines` | Unfinished TLS handshakes in the first and third. In the last, the lab stretched two outages to 13 and 17 s |
| "hung" | `listeners`, `fleet-roll-power`, `notice*` | The audit's, in those that we read: the client had its reset, and its writer then missed a deadline of 1 s |
| P2 after a failed drain | `edge-deadlines`, probably `bursts` | The judge gives the next command to the drain's move, and has none left. Not mended |
| P2 | `prying`, `proxy-agents`, `proxy-outages`, the checker's `commands` | **Not traced** |
| E3, on one dead gateway's leg each | `edge-deaths`, `edge-notice` | Probably the successors' stray ACKs, which the new judge does not allow for. Not mended |
| E4: 15 backends told in up to 11.6 s | `edge-notice` | Timed by a starved audit. In its other run all 98 were told in 9.5 s |
| Q11 | `user-reshapes` | The hostile worker stopped answering, and the drain named it. We did not find why it stopped |
| a round that proved nothing | `worker-crashes`, `edge-crashes`, `edge-deadlines` | The audit's own checks of its set-up failed. The last struck a host that was off, which is mended |

## The audit's new rounds

They try deadlines, eviction, drains of many hosts, the time to be told of a crash, and the backend's side, each at the peak of a burst.
With a grace period of 5 s, resets left after 9.0 to 9.6 s, and the last SYN was lost after 3.0 and 3.2 s in the two runs that held. `--evict 20/s` reset at most 19 in any second, and counted them rightly.
`deadlines`, `deadlines-missed`, `eviction`, `notice` and `edge-notice` have each held once. `many-hosts`, `edge-deadlines`, `notice-zone` and `notice-whole-hosts` have not yet.

After their first try we changed three things, and nobody has reviewed them:

- A command is timed in a session of its own, and a reset on the wire. The starved audit had timed a drain of 7.4 s at 29.5.
- A zone has 30 s, as the requirements say. We had guessed 20, and its resets left at 20.05.
- The audit's workers start by `lab exec`. Agents refuse an unprivileged worker from outside their cgroup, so the `library*` and `user-*` rounds could not have worked.
