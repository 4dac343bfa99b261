# Pausing tests, to find those that fail by chance

## The problem

CI failed three times in a row on tests that had passed here. Its machine is slower, and loses its processors at times. [Random delays](random-delays.md) inside the product had found nothing in the unit tests.

## What we tried

Each unit test ran in a process and a network of its own, with 4 or 16 threads, on six cores. Some processes were stopped and continued at random, which leaves the kernel's timers running.

| way | runs | found |
|---|---|---|
| 14 processes at once; in most, a pause of 50 to 500 ms about every 400 ms | 26,000 | One panic in NATS |
| Only the 308 tests that take over 1.5 s, 60 at once | 2,900 | [T42](../bugs/T42-a-stalled-move-blamed-its-target.md), the time for a head in [T43](../bugs/T43-five-tests-that-needed-their-cores.md), and the resets below |
| Only the quick ones, in loops of up to 100 | 166,000 | Two more of T43 |
| The quick ones, with a pause of 50 to 250 ms about every 20 ms | 128,000 | The Stay of T43 again, and nothing else |
| Those between, with one about every 80 ms | 1,500 | The dry run of T42, and the resets |
| Cutting one of the product's short waits to a microsecond | two waits | No other test depends on them. It shows that at once, where a pause must hit a window of microseconds |
| The 55 newest fleet tests, three labs to a pair of cores | 257 | [T41](../bugs/T41-closed-connections-vouched-for-a-bad-release.md), and the wiped store below |
| Most fleet tests that take under 40 s, in the same way | 583 | The wiped store again, and a test that asks for more cores than it was given |
| Whole packages, seven at once, with and without the race detector | 156 | The proxy's tolerance in T43 |
| The slow unit tests again after the fixes, with and without it | 1,095 | Nothing |

Starved cores found more than pauses did. The failures were in the slow tests, which one pass runs only once, so give those the most runs: they mostly sleep, and 60 fit on six cores.
One pass is too few in any case. It missed [T40](../bugs/T40-a-connection-that-finished-before-its-move.md), which fails one run in 40.

## What is left

**Resets after both FINs.** `TestMove` or `TestAbort` of package `repair` counted such a reset three times, always with pauses. Each was in the case "LAST_ACK, FIN unsent", or in the next, which also judges that one.
The test process is the network there, so a pause of 200 ms makes the kernel repeat data behind its FIN, and the second ACK finds no socket. That is inferred: it is [the known pattern](../bugs/reset-after-late-data.md), but we have no packets of it.
To excuse it would also excuse a needless repeat that a move had caused, so the check is unchanged.

**`TestAFleetRestoresAWipedStore`** allows a drain 4 s after the store's return, and takes 3.0 to 3.2 s on two cores of its own. With four labs on those it took 3.1 to 5.1 s.

| step | seconds |
|---|---|
| The other front misses seven pings to the dead one, and the store's restoration can end | 1.5 to 1.9 |
| The source's buckets are free to move again | 0.2 to 0.5, starved |
| 8,000 buckets move | 0.2 to 0.8, starved |
| The emptied gateway hears nothing from the dead front, and gets no client's packet | 1.0, and once 2.0, which we did not trace |

The first and the last are the two proofs that a front is off, and they cannot overlap. A stray packet shows only once the gateway has no buckets, and those move only after the restoration.
Pinging sooner would gain nothing, since the second of quiet is needed anyway. A counter of packets for each front would let that second begin earlier, but the gate's program is near the verifier's limit on Linux 6.1.
So at most 0.5 s can be gained without weakening a proof, and we changed nothing.
