# Hold versus drop

## The problem

While a socket is frozen, its client keeps sending. The frozen socket must not see those packets, or it would acknowledge bytes
that its snapshot lacks. CRIU, Prism and XO drop them and let TCP recover. That is safe and simple, but the client then waits for a
timer of at least 200 ms, which is the whole stall budget.

## Both, measured

`make compare BENCH='--seed 7'` at `bfe68644df95`: 60,000 mixed connections through a burst, one run each. `drop` is a build of the
same agent that discards held packets and restores sockets plainly.

| | hold | drop |
|---|---|---|
| p99 stall, ms (control) | 68 (75) | 74 (44) |
| p99.9 | 94 | 213 |
| longest | 129 | 251 |
| connections over 200 ms | 0 | 208 |
| client timeouts and loss probes | 0 | 208 |
| drain | 6.8 s | 5.8 s |

Dropping hides below p99 here, because only a client that sends during its own freeze is hurt: 0.35% of them. That share grows
with the clients' talk and with the length of the freeze. At three times either, it would be the p99. Holding makes a long freeze
cost only its length, which is what lets a handoff be big enough to be cheap (`pace.md`). So we hold.

## How to hold

eBPF cannot keep a packet, so something else must. These were weighed on paper; only the last was built.

| option | why not |
|---|---|
| let the tunnel's UDP packet reach a socket of the agent's | the inner checksum may be unfinished. To finish it in the agent would also bless a packet that was corrupted on its way |
| a TUN device, with the agent writing the inner packet back | the agent would then decide where a packet goes, and race with the next handoff |
| **a TAP device; the frame is written back whole, and arrives on the link again** | chosen |

The kernel segments and checksums on the way into the TAP, and only what is its own to finish. On replay the gate simply decides
again, so it stays the only place where a packet's fate is decided, and a packet that is held late is harmless.

What we got wrong: we expected the reordering between replayed and fresh packets not to matter. It cost a 100 MB/s upload about 100
retransmissions for each hold. Fresh packets now queue behind a replay; `datapath.md` has the figures.
