# A harder bench

**The problem.** The bench's default had been lightened until the drain passed: 2,000-byte updates, and one burst at a fixed time.
At one message a second, most connections never met their own freeze. The clients cost 67 µs a delivery, so a heavier load would
have measured them.

**The load.** `--load match` has 1,000-byte updates at the same 2 KB/s, two seeded bursts, and 300 clients that speak every 10 ms.
Two bursts in a round of 10 s would have had to be shorter or weaker than the old one, so the round is now 20 s, and each burst is
what it was: 2 s at three times the quiet rate. The old load is `--load light`.

**The clients.** There were five. One is left, and it reads all its sockets on one thread. `crypto/tls` is still the client: it
takes `EAGAIN` for a timeout, and carries on from the same byte. Figures are the clients' CPU for each delivery.

| | 60,000 connections, idle machine | 12,000, busy machine |
|---|---:|---:|
| one thread reads, another sends (`e6cb181`) | 32 µs | 37.6 µs |
| one thread does both, with raw system calls | | 21.3 µs |

I had expected the first to be enough. Its profile showed 16% in Go's monitor thread, which woke for each sleep of ours, and 27% in
context switches.

**Cores of their own.** Both columns are `dbe2a2d`, driven alternately by the clients of `141962d`, on 32 idle cores. None of this is a gain of Relay's.

| seed | shared: p99 (control), ms | pinned: p99 (control), ms | gateways' CPU for a delivery: shared, pinned, floor |
|---|---|---|---|
| 61 | 1,498 (1,618) | 1,226 (590) | 73.1, 67.7, 16.0-18.2 µs |
| 62 | 834 (734) | 1,779 (845) | 72.8, 68.8, 15.8-17.2 µs |
| 63 | 838 (538) | 1,086 (1,170) | 71.7, 69.5, 16.7-18.5 µs |

Pinning saves 3 to 7% of the CPU. It cannot be said to help the stall here, because this load overwhelms that build either way.

**A wrong turn.** I first let the judge pass a run whose control was over 200 ms, if the drain was within 1.15 times that. The next
run, on a crowded machine, printed PASS at 364 ms, and the judge's own test caught it. The judge is as it was.
