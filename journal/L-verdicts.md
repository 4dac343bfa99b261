# What is left of the lost data, clause by clause

Somebody who had written none of these fixes went through each clause of the README's rows. *Proved* means that two runs which need different acts look the same to Relay, or that no process of Relay's is left to act.

| row | clause | verdict |
|---|---|---|
| [L2b](L2-log-power-loss.md) | `CreateStream` does not check | fixed |
| | a server was down, unlisted, or set otherwise later | fixed, if a publisher can ask it |
| | it cannot be asked, and the log exists | tried and undone: to refuse stopped all delivery whenever a monitoring port failed. Forcing a sync through JetStream was tried too, and failed |
| | it cannot be asked, and the operator's word is wrong | proved: on the clients' port the two settings give the same answers |
| [L3](L3-log-goes-back.md) | a snapshot, with a reboot or a new container | proved: it is the same as a power loss. Ending everybody at each of those was tried, and undone |
| | a snapshot with the host's memory | proved: it is the same as a pause |
| | an older copy of a NATS of your own | proved: it is the same as its restart |
| [L8d](L8c-the-agent-keeps-copies.md) | the agent is of 0.1.0 | proved: it cannot be changed, and nothing else is left |
| | it is stopped for good, or is down or goes with no unit | proved: no process of Relay's is left |
| | it has no room; `wmem_max` | proved: every holder has a bound. The worker does keep its own descriptors until it exits, and nothing can make an exit wait |
| | it crashes as it starts, or while systemd is busy with a later link | fixed |
| | it goes within milliseconds of the exit, or crashes before a busy systemd has first taken them | not fixed, and now has a test |
| [L6e](L6-places-in-the-log.md) | a channel begins early or ends late | proved: a slow question looks like a slow answer. Nothing is lost |
| [L6d](L6-places-in-the-log.md) | an answer that takes over 20 s | tried: with no limit, a hung backend stops all of a client's channels. The client gets a clear error, and no gap |
| | 1 MiB is published meanwhile | proved for some bound: past any, the proxy must send or close before it knows the answer. The same error |
| [L7c](L7b-L8b-no-loop-to-return-to.md) | a connection waits for another worker | proved: the application makes no call that could return it. Nothing is lost |
| | a health check that met `Shutdown` | proved unanswerable: `net/http` serves no more, and it cannot move. It is closed at the exit, where a plain server closes it at once |

**L3 could be made rarer.** A heartbeat in the log would give a proxy something to remember when nothing is being published. A snapshot from the start of the cut would still pass, so the row would stay.

**The documents.** The README's limits, `limits.md` and the guides were read for L1 to L14. None is given as a limit. What is left of L2, L3, L6, L7 and L8 is named as a known issue, with its ID.
L10 is a loss only with `--wait-for-all=false`, which the operator must ask for (X21).
