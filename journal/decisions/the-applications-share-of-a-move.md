# The application's share of a move

**The problem.** On 32 cores the bench charges Tidewater's workers a net 120 µs for a move. The budget is 30 for the application and its layers, and 15 for their garbage.
**Little was gained:** four objects and 584 bytes for each move, and no change in its CPU that the bench can tell from noise. These packages have no large cost left.

## Where it goes

This is one profile of `relay lab bench --connections 9000 --workers 2 --rate 500 --busy 10 --burst=false`, of `a5c7f0ae`, less the control, on three cores of a busy host. The bench said 70 µs for the workers.

| µs | source | targets |
|---|--:|--:|
| Tidewater and `fanout` | 4.2 | 9.5 |
| TLS and WebSocket layers | 2.9 | 3.1 |
| allocation, stacks and the collector | 2.8 | 13.5 |
| the library, descriptors and encoding | 7.1 | 13.4 |
| scheduling | -1.1 | 6.2 |
| serving, which moves with the clients | -14.4 | 15.8 |

So on these cores the application and its layers take 20 µs, and all the garbage 16. The 50 more that 32 cores charge do not show here, and were not traced.

We had suspected several things that are small, or [were done already](a-state-is-built-once.md). Ciphers are built at first use, for 0.4 µs. The check of a state is 1.6, and parsing it 2.0.
Joining topics is 3.0, and talking to the router 4.7, with one request for a batch of subscribers. The channel between two layers is about 1.3. None of these was changed.

## Kept

`BenchmarkMove` in Tidewater's gateway checks, opens, serves and saves a client of two topics. Its time varied from 3.1 to 6.2 µs on this host, so only the counts are sure. Each row has those above it.

| | objects | bytes |
|---|--:|--:|
| before | 17 | 1,638 |
| a client borrows its input buffer only while it has input | 16 | 1,126 |
| a subscriber's list is made at its size, and those that move together share a mark | 13 | 1,054 |

A worker with 4,500 connections at rest had 43 to 47 MB resident, where it had 50 to 52. That build also had the writers' patch below.

## Not kept: a larger least heap

A target's heap starts small, so it collects several times as it fills. A ballast of 12 MB took the two sides' collector from 9 and 10 µs to 3 and 5. The workers' whole cost did not fall:
77 and 72 µs, against 69 and 66 without it, and the agents' rose as well in those runs. It also cost a full worker 12 MB.

## Not kept: writers that give way sooner

A writer is meant to look for input every 500 µs. It reads the clock only after 16 writes, and the runtime then resumes it ahead of the goroutine whose input has come. So input waits for a run and a half.
`BenchmarkInputDuringABurst` in `fanout` times that wait, with writes of 25 µs. Each row has those above it, and the last is [the patch](../patches/writers-give-way-sooner.patch).

| µs that input waits | one processor | two, and one writer |
|---|--:|--:|
| today | 1,220 | 480 |
| read the clock after each write | 765 | |
| runs of 200 µs | 310 | 150 |
| and then `Gosched` | 110 | 25, for 11% more CPU |
| and neither while a processor is spare | 110 | 50 |

That looked like a millisecond off each of a freeze's visits to a busy worker. But freezes were no shorter in the bench, and the worst stalls were longer.
These are `relay lab bench --connections 6000 --workers 1 --busy 20 --round 5s --window 5s --fronts 1`, through a burst, on three cores. Each is the p99 stall in ms, against a limit of 200. A star marks 7 s or more stolen from the host.

| seed | 11 | 12 | 13 | 14 | 15 | 16 | 17 |
|---|--:|--:|--:|--:|--:|--:|--:|
| before | 98 | 56 | 89 | 55 | 106 | 53 | 25 |
| what was kept | 65 | 74\* | **201**\* | 60 | 158 | 50 | 38 |
| and the patch | **219** | 42 | **388**\* | 88 | 196 | 46 | 37 |

Our reading is that when the cores are full, a handoff that always goes first takes its time from deliveries, and every subscriber waits where only 60 did. The runs are too noisy to prove that.
The patch may well pay where cores are spare, and was not run on 32. A shorter freeze is not worth a longer stall, so it stays out until it has been.
