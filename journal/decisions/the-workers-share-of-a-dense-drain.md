# The workers' share of a dense drain

**The problem.** [A million do not move in 11 s](../measurements/why-a-million-do-not-move.md), and over half of a move's CPU was charged to the workers. The aim was 140 µs for a whole move, which leaves the workers about 50.
**It was missed.** They took 86 to 99 µs, and now take 75 to 95. The changes that a profile can show add up to about 6 µs, and a connection is 13% smaller. One cost that grew with the size of the targets is gone.

## The method

These are profiles of `relay lab bench --load dense --connections 30000 --workers 2 --busy 1 --rate 10 --round 10s --window 10s --fronts 1 --burst=false --shared-cores`, with the kernel, on four cores of a busy Intel virtual machine.
The source's workers are as full as the million's, and the targets' fill as far. The control is taken off, function by function. No run was made on 32 cores.

The host's noise moves the whole by a fifth: the three runs of `178e3eab` gave 86, 99 and 87 µs, and four with most or all of the changes below gave 75, 95, 89 and 83. So each change is judged by the time in its own functions.

## Where it goes

| µs for a TLS WebSocket, at `178e3eab` | source | target |
|---|--:|--:|
| the old socket's `close` | 11.8 | |
| seven calls on it: is it quiet, stop its keepalives, unplug it | 7.7 | |
| receive its descriptor, join the epoll, and look for input | | 5.2 |
| find and wake it, through the layers | 4.0 | 1.1 |
| Tidewater and `fanout`: save, or check and open | 6.2 | 5.4 |
| TLS and WebSocket: save, or check and restore | 3.8 | 3.1 |
| the link, and the library's records | 4.2 | 5.6 |
| the layers' hand-overs to `Accept` | | 2.6 |
| asking the router for its topics, and the answer | | 5.5 |
| the collector | 1.2 | 6.3 |
| the scheduler, its monitor, and stacks | -0.6 | 4.6 |
| receipts: each handoff's poll | | 0.4 |
| receipts: the polls at the drain's end | | 2.3 |
| serving, which moves with the clients; the first `Ready`; the rest | -18.3 | 24.1 |
| **all** | **20.0** | **66.2** |

Allocation is 7 µs of those rows, and page faults are 3 of that. A quiet echo client (`--load idle`) costs the two workers 53 µs.

**The limit.** The kernel's part is 25 to 28 µs, nearly all on sockets that have left the cache. The Go code of TLS, WebSocket, Tidewater and the link takes about 10 µs in hot benchmarks. So with these system calls the limit is about 35 µs, and the workers are at 2.4 times that.
What stands between is memory that is cold or new. By our count a move visits about 30 objects on the source, and none of our functions has more than 1.5 µs of its own. On the target it makes 6 kB that stay, and a heap that grows from nothing is marked about two and a half times.

## Kept

| change | before | after |
|---|---|---|
| [Targets do not look at every socket as a drain ends](#the-polls-at-a-drains-end) | 2.3, 2.7, 2.4 µs | 0 |
| Unplugged sockets are closed in the order of their descriptors, which is about that of the kernel's memory | 11.8, 10.9, 13.8 | 9.2, 11.5, 11.3, 11.4 |
| the same, in a loop that closes 9,000 cold sockets | 8.6, 10.2, 7.9, 7.8 | 7.3, 5.8, 7.2, 5.7 |
| A subscriber holds its first two subscriptions, and a topic its first subscriber: `Leave` | 3.7, 3.3, 3.3 | 2.4, 2.6, 2.5 |
| the same, in Tidewater's `BenchmarkMove` | 3.0 to 3.5, and 13 objects | 2.5 to 2.7, and 9 |
| A layer gives its small buffer back when a read finds nothing. Each parked WebSocket had kept 640 bytes, since only TLS is told of parking | 0.4, 0.3, 0.3, and its share of the page faults | 0 |
| Four closures fewer, in `Withhold` and a socket's directions | 0.4, 0.3, 0.3 in `Withhold` | 0.2 to 0.3 |

With 10,000 connections, a worker's live heap went from 58 to 50 MB on the source, and from 59 to 51 on the target. The target allocated 92 MB in 574,000 objects, where it had allocated 100 in 656,000.
No format changed. A subscriber with no topic is about 100 bytes larger. None of the changes depends on the size of a state or the length of the path, and a short connection only makes fewer objects.

### The polls at a drain's end

A source asks each target what has become of its connections, again and again until their trial is over. That was 11 times in a test. For each question the target's agent polled its workers with `list_kept`, and each of them locked and looked at **all** its sockets, at 0.2 to 0.4 µs each.
The only thing read from the answer was a count that a source of wire 4 needs. A newer source has findings, and needs the poll only because a link keeps order. It now says so in its request, and the poll is then a bare one.

Here the targets were nearly empty, so this cost little. By the same figures a target of 60,000 spent 0.1 to 0.3 s of CPU on every drain that sent it anything, and a fleet of 500 over a minute. That is an estimate: it was not run with full targets.
`TestADrainDoesNotHaveItsTargetsLookAtEverySocket` counts the polls.

## Serving, when each worker has little to do

The million's source has 63 workers and its targets 189, so each wakes for one or two messages. A delivery then costs far more than the 35 µs of a full worker:

| deliveries a second, for each of the source's workers | 3,200 | 1,000 | 330 |
|---|--:|--:|--:|
| µs of the gateways' CPU for each | 67 to 70 | 79 to 88 | 94 to 113 |

We expected fewer wake-ups to be the largest gain of all. These are three runs each, in turn, with 12,000 connections, `--workers 6` and `--round 4s`.

| | µs for a delivery | the drain's p99, ms |
|---|---|---|
| as it is | 80, 79, 88 | 23, 32, 29 |
| the router sends every 20 ms, not 5 | 73, 81, 88 | 37, 35, 36 |
| and input gathers for 20 ms, not 4 | 72, 68, 69 | 54, 43, 47 |

The first is no gain, so [a router that slows down when it has many workers](../patches/a-router-that-wakes-workers-less-often.patch) was not kept. That patch itself was not timed, since it does nothing with under 50 busy workers.
Both together save 15%, which is under one of the million's 19 cores, and put up to 20 ms on every request. An application that wants that can raise `Gather` today.

## Also not kept

| design | result |
|---|---|
| [No gathering after an input that came alone](../patches/no-gathering-after-sparse-input.patch), which saves the wake-up that finds nothing | 10% fewer context switches, and no less CPU: 114, 101 and 105 µs a delivery, against 113, 94 and 98 |
| [A handshake's six keys in one allocation](../patches/tls-keys-together.patch) | Saving them took 0.9 to 1.4 µs, against 1.0 to 1.1 |
| The two directions inside `relaytls.Conn` | `TestPrintingAConnShowsNoKeys` failed: `fmt` prints what is not behind a pointer |
| Huge pages for the heap, by `madvise`; one run | Saving took 12.9 µs, against 15.6 to 18. The calls cost the target 6, so the whole was no better |
| `close_range`, in the loop of 9,000 | 6.0, 5.3, 7.7 and 7.0 µs, which is what sorting alone gives |

## Not built

- **Closing only after the whole drain.** A worker closes half a second after its own last connection has left, so with 63 workers nearly all of that falls inside the drain: 11 core-seconds of a million.
  But the agent walks the kernel's table of sockets again and again as a drain ends, and would then have a million dead ones to pass. It could be judged only at full size.
- **A larger least heap, or no collection while connections arrive.** The most that it could gain is the collector's 6 µs, and new pages would take some of that back. [A ballast was tried before](the-applications-share-of-a-move.md).
- **`Accept` without the layers' goroutines,** for at most 2.6 µs, and **goroutines that stay between jobs,** for about 3% of a light worker's serving. The first would need a second way to give a connection back at `Close`.
- **Asking the kernel less.** The poller could stand in for `TCP_INFO`, and the listener for two options, for 2 µs together. A connection that has just ended would then cost its handoff a round trip.

All of these together would leave the workers near 60 µs. To go below that, a connection would have to be one record across all its layers, and the old socket be freed with the host.
