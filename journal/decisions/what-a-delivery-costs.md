# What a delivery costs

**The problem.** A delivery cost the gateways 48 µs, against a floor of 18, and a burst left them no slack. The aim was 35. **It was missed:** the changes here gain about 6%, where 27% was wanted.

## The method

These are runs of `relay lab bench --burst=false --connections 15000 --busy 75 --fronts 2 --round 8s --window 8s`, which has the full bench's load on each worker, and a quarter of its workers.
They ran on five cores of a busy Intel virtual machine, with `perf` on the kernel too. The old build costs 36 to 40 µs there, and the floor 16. No run was made on 32 cores, or on the AMD machine that gave 48.

The host's noise moves a figure by a tenth from one run to the next. It moves the clients' CPU for a delivery alike, so the measure is the gateways' CPU over the clients'. Four runs of one build then differ by up to 5%.

## The roofline

| µs for a delivery, before | the source's 2 workers | the other 6 | all |
|---|--:|--:|--:|
| the lab's router, links and client's TCP, which the sender's thread runs | 8.6 | 1.6 | 10.2 |
| the gateway's `send` | 3.7 | 0.6 | 4.3 |
| the front | 1.1 | 0.2 | 1.3 |
| the gate, in and out | 1.4 | 0.2 | 1.6 |
| the `notrack` rules, both copies | 0.8 | 0.2 | 1.0 |
| `recv`, epoll and scheduling, in the kernel | 1.6 | 1.2 | 2.8 |
| ciphers | 0.6 | 0.2 | 0.8 |
| all other Go code | 7.6 | 4.1 | 11.7 |
| **all** | **25.4** | **8.2** | **33.6** |

The time in `tcp_sendmsg` is 17 µs, so that half is at the floor. No Go function has 0.5 µs, and the largest are each the first to touch an object: a message visits about a dozen, all cold.
**A quarter of the total is the six workers that have a tenth of the clients,** and the publishers. Each wakes about 550 times a second with cold caches, and the runtime's monitor sleeps 490 times besides.
So a full worker is at 1.7 times the floor, and what stands between is cache misses, and waking for small batches.

## Each change alone

Each row of the first table has those above it. Differences of under 0.08 are within the noise, so only the whole, and perhaps the last step, are shown to be real.

| kept | gateways over clients |
|---|---|
| before | 1.85, 1.82, 1.82, 1.80, 1.80 |
| a socket's hot fields in three cache lines, not seven | 1.86 |
| Tidewater reads once for a request, not twice, and answers a `PING` without `fmt` | 1.77 |
| a `notrack` rule ends its chain, and the commonest come first | 1.78. The rules' own time went from 0.93 to 0.89 µs |
| a pool's spare goroutine grows its stack only if it has work | 1.73, 1.79 |
| the backbone's link makes raw system calls, which do not wake the monitor | 1.67, 1.68 |
| all of it, beside the new handoff and writers that give way | **1.72, 1.68** |
| at a burst's rate, with 7,500 connections: before, and after | 1.82, and 1.74 |

| built and not kept | result | why not |
|---|---|---|
| [Seal 64 messages, and then send them all](../patches/serving-gathered-sends.patch), so that neither side's code evicts the other's | 1.81, 1.72, 1.74, 1.77, from 1.78 | No gain. The misses are of data. It also bounds what io_uring could save, beyond the entry of each call |
| Huge pages for the Go heap, by `madvise` | 1.75, from 1.85; one run | About 0.8 µs. It must chase the runtime's mappings, and works against its returning of memory |
| Batches from the router, and gathered input, every 10 ms, not 5 and 4 | 1.61, 1.67, from 1.67 | 2% or so, for 3 to 5 ms on every delivery and request |

**Wrong guesses.** A study of the edge had put the rules at 2.4 µs and the gate at 4.6. Here they are 1.0 and 1.6, so neither was worth more work, and the gate's path is as it was.
The rules' time seems to be in fetching them, not in walking them. Dropping one copy would halve it, but each covers a reload of the other's firewall.

**What is left.** One record for a connection across all its layers could save about 2 µs of misses, and would end the layers' independence. Fewer and fuller workers save up to a quarter, and the limit on descriptors is what sets their number.
