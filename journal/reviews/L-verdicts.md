# What is left of the lost data, clause by clause

**Found by:** see each bug's own entry, linked below.

Somebody who had written none of these fixes went through each clause of the README's rows. *Proved* means that two runs which need different acts look the same to Relay, or that no process of Relay's is left to act.

| row | clause | verdict |
|---|---|---|
| [L2b](../bugs/L2-log-power-loss.md) | `CreateStream` does not check | fixed |
| | a server was down, unlisted, or set otherwise later | fixed, if a publisher can ask it |
| | it cannot be asked, and the log exists | tried and undone: to refuse stopped all delivery whenever a monitoring port failed. Forcing a sync through JetStream was tried too, and failed |
| | it cannot be asked, and the operator's word is wrong | proved: on the clients' port the two settings give the same answers |
| [L3](../bugs/L3-log-goes-back.md) | a snapshot, with a reboot or a new container | proved: it is the same as a power loss. Ending everybody at each of those was tried, and undone |
| | a snapshot with the host's memory | proved: it is the same as a pause |
| | an older copy of a NATS of your own | proved: it is the same as its restart |
| [L8d](../bugs/L8c-the-agent-keeps-copies.md) | the agent is of 0.1.0 | proved: it cannot be changed, and nothing else is left |
| | it is stopped for good, or is down or goes with no unit | proved: no process of Relay's is left |
| | it has no room; `wmem_max` | proved: every holder has a bound. The worker does keep its own descriptors until it exits, and nothing can make an exit wait |
| | it crashes as it starts, or while systemd is busy with a later link | fixed |
| | it goes while the worker is handing off | fixed |
| | it goes within milliseconds of the exit, or is paused then and is killed, or crashes before a busy systemd has first taken them | **open, with a fix left to try** (below). Two small ones [were tried, and failed](../bugs/L8c-the-agent-keeps-copies.md#l8d-two-attempts-at-the-last-moment). The last two have tests |
| [L6e](../bugs/L6-places-in-the-log.md) | a channel begins early or ends late | proved: a slow question looks like a slow answer. Nothing is lost |
| [L6d](../bugs/L6-places-in-the-log.md) | an answer that takes over 20 s | tried: with no limit, a hung backend stops all of a client's channels. The client gets a clear error, and no gap |
| | 1 MiB is published meanwhile | proved for some bound: past any, the proxy must send or close before it knows the answer. The same error |
| [L7c](../bugs/L7b-L8b-no-loop-to-return-to.md) | a connection waits for another worker | proved: the application makes no call that could return it. Nothing is lost |
| | a health check that met `Shutdown` | fixed: it is closed at once, as on a plain server. One that the host has made to its own VIP still waits for the exit, and can be neither served nor moved |

**L8d's moment.** The agent empties a living worker's link as it reads, so from that worker's exit until a link is stored it is the only holder. We said that nothing could remove that moment, but a peek can.
It would take all of these. The third has been built. The two attempts show that the peek works, and that it does harm without the second and fourth:

1. The lasting socket takes datagrams, each with a link's descriptor, so that the agent can store a link before taking it out. `accept` cannot.
2. The agent empties a link only once a stored one has the same copies, and points to the rest. To peek and never empty would cut the room to `wmem_max`, and hold closed sockets open. A crash must not leave half a message at the link's head, so each should be one packet.
3. A worker does not withdraw copies that wait for the next agent.
4. The store is a socket of our own, which systemd is given once. Then it does not matter that systemd is busy.

That is a new protocol for copies, against a loss that needs an exit without `Retire`, no other worker, and an agent that goes at that moment.

**L3 could be made rarer.** A heartbeat in the log would give a proxy something to remember when nothing is being published. A snapshot from the start of the cut would still pass, so the row would stay.

**The documents.** The README's limits, `limits.md` and the guides were read for L1 to L14. None is given as a limit. What is left of L2, L3, L6, L7 and L8 is named as a known issue, with its ID.
L10 is a loss only with `--wait-for-all=false`, which the operator must ask for (X21).
