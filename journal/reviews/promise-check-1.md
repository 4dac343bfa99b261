# The first repeat of the promise check

Someone who wrote none of Relay held aa7cc9c to [the list of promises](../../docs/reference/promise-list.md), with two programs that import nothing of Relay's: the checker
that the list was made with, and [the audit](../../lab/audit/README.md). Both seeds were drawn at random. No failed round was run again to replace its result.
The two ran side by side, beside other work. **The load average was 86 to 224 on 32 cores,** and 144 at the median, so times mean little.

No run saw a wrong, lost or repeated byte or message, a reset that no death explains, or a wrong "can be powered off". None showed a regression but the log's disk, below.
A later run found a new bug: [a restore that never ends](#a-restore-that-never-ends).

## The list's checker: 29 of 31 rounds held

Seed 978418166, three labs at once, 12 minutes. It had 69,236 connections, 12.6 million segments and 15,642 changes of sender. At 10ca791, nine rounds broke.

| round | promise | what happened | cause |
|---|---|---|---|
| `target-dies` | P20 | Eight clients waited up to about 7 s | [H2](../bugs/H2-a-target-that-dies.md), open |
| `stale-front` | P13 | 13 new clients waited, one for 11 s | H12, whose fix for this case came later |

The 200 ms was not judged in `patching`, `commands` and `port-reuse`. There p99 was 201 to 441 ms, and the checker's own timer was 57 to 166 ms late.

## The audit: 63 of 74 rounds passed

Seed 1044527950, three labs at once, 20 minutes. To end in time, its last 18 rounds ran in a second process, with the same seed, once the checker had finished.
`one-way` and `one-way-all` so ran twice, and passed twice. It had about 300,000 connections, 16 million segments and 330,000 changes of sender. The ids in this table are the audit's own.

| rounds | promise | what happened | cause |
|---|---|---|---|
| `whole-hosts-bgp`, `whole-hosts-vrrp`, `long-freeze` | F6 | 423 deliveries were 2 to 5 s late, and Tidewater's workers reconnected to the backbone | **Probably the disk; inferred.** All three labs stalled in the same five seconds, and no echo client did. Since [L2](../bugs/L2-log-power-loss.md) the log syncs each message, and `/run` was on a shared disk. A fourth lab, with less to publish, did not stall. The lab now keeps that disk in memory (beb607f) |
| `whole-hosts-vrrp`, `stragglers`, `slow-handshakes`, `front-drains`, `front-drains-bgp`, `front-drains-vrrp` | P5 | p99 was 244 to 519 ms, beside controls of 30 to 186 | **Probably the host; not settled.** The audit's own timer was 52 to 202 ms late, and in the last three nothing was moving. In four other rounds the control itself missed, by up to 1,027 ms |
| `return-alone`, `port-reuse` | P2 | One connection in each changed its sender with no command to explain it. Each got all its bytes | **Probably the judge:** [a silent hop](#a-silent-hop) |
| `proxy-crashes` | none | No connection was on a worker that survived | The script's known race: its drain had ended before the worker was killed |

To diagnose the stalls, some rounds ran on the code of 10ca791 and on 686cee8 at the same moment. These runs do not replace the failures.

| worst p99 in ms | 10ca791 | 686cee8 |
|---|---:|---:|
| `slow-handshakes` and `stragglers` together | 70, 67 | **210, 227** |
| `slow-handshakes` alone, four times | 56, 64, 9, 58 | 60, 52, 37, 94 |
| `front-drains` | 18 | 39 |

In the first row both misses fell in the same 200 ms, and that audit's timer was up to 121 ms late, against 21. So they neither show that the new build stalls more, nor rule it out.

## A silent hop

The round `half-open`, with seed 1, had broken P39 (a move that nobody asked for) while W19 was being fixed. It broke it four times on the code of 10ca791 too, and held on aa7cc9c.

A gateway returns, takes its buckets back with the connections that were made meanwhile, and is drained a second later. A connection that sends nothing in that second
is seen to go straight from the successor to the drain's target. Both moves are allowed, but each judge wants one cause for each change of sender.

In that record, nine connections that were made on successors moved. The five that were talking all went by the returning gateway, and the four that seemed not to were all idle.
The audit's two fit the same pattern: a return, a drain of that gateway, and a silence of 3 or 7 s across it. Agents do not log each handoff, so those two are inferred. Neither judge was changed.

## Later commits

Fixes went on landing, so some rounds ran again on later commits, with the same seeds.

| commit | rounds | result |
|---|---|---|
| 686cee8 | `stale-front`, `death`, `fronts`, `bgp`, `wiped-store`, `whole-hosts`, `no-daemons` | all held |
| 66473bc | `paced`, `one-way`, `agents`, `half-open`, `crossfire` | **`crossfire` broke P38**, as below. The others held |
| 66473bc | the audit's `whole-hosts-bgp` and `whole-hosts-vrrp` | F6 held, with the log in memory. The first failed P5, with a p99 of 202 ms against a control of 18 |

## A restore that never ends

H27. In `crossfire` the store was wiped three times in 17 s, the last time while a front was paused. Over two minutes after the last fault, drains still failed:
"the store lost its contents, and the fleet is still restoring them". Every member was back in the store, whose stage was still `restoring`, and no front had set a barrier in it.

The cause was found by reading. A front's `helpRestore` calls `BeginAdoption` with no deadline. That waits for the fronts in one generation of the store, and `awaitFronts` retries
`ErrLost` for ever. If the store is lost again while every front is in that wait, none ever helps again. The code was the same at 10ca791. The round held at aa7cc9c, since its faults interleave by chance.
`TestTheWaitToAdoptEndsIfTheStoreIsLostAgain` shows the endless wait, and is expected to fail.

## Documents that contradicted one another

The list came with twelve contradictions.

| state | which |
|---|---|
| gone with a fix | what `move` counts (W18); naming a paused worker (H13); who can block a drain, or take a connection (two; S5); the remedy for a front that is off (H12), which we tried in a lab |
| put right in the documents | the number of modules; that a returning gateway moves connections; where the broken promises are listed |
| still true of the system | a second sender's SYN-ACK (K15); a target that dies between its vote and the commit (X13); 7 s after a target's death (H2); new clients after all workers crash (X4); a socket that cannot be woken is ended (X15) |

One of the twelve had two parts, H2 and the listing. The promises keep their strength, and the list counts the last row as breaks.
