# K19g: an exit blamed a client for a cut

**Found by** a reading of 967b5e15, which deleted the excuses for outages and full links because a drain no longer needed them. An exit still did.

**How it showed.** A WebSocket client sends half of its request and is cut off for 18 s, while its listener closes or retires. It was closed after 15 s. The same happened when the host refused to send, as at a full link.

**The rule.** A client that stalls and one behind a cut both send nothing, but only the first answers a keepalive. So a handshake that is in the way is probed each second, and is not hurried while it goes unanswered, nor for as long again and 15 s more, since TCP doubles its wait.

| option | verdict |
|---|---|
| Bring back the three excuses: the agent's outage, refused segments and a pause | They took a state in the core and a flag on the link, needed a running agent, and missed any cut that the gate cannot see. |
| An exit hurries nobody | One stranger's half request would hold every restart for two minutes. |
| Go by unacknowledged output, as `linger` does | It misses the usual case, in which the server has sent all and the client's answer is lost. |
| Probe | Chosen. It needs no agent, and is the same for every kind of delay. |

**Cost.** A client that has vanished in its handshake now holds an exit for the rest of its two minutes, where 0.2.0 took 15 s. Connections come before time. A drain's limit, and a crowd of handshakes, still end it.

**A test had hidden half of it.** `relaytest` marked every Yield as patient, as a drain with no limit does, so no test met an exit's 15 s through `Retire`. Its Yields for a retiring worker are now an exit's.

**Test.** `TestAnExitHurriesNoHandshakeThatACutOrAFullLinkHasDelayed`, with a control that stalls and must be closed.
