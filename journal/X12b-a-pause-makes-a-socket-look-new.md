# X12b: a hidden pause makes an old socket look new

**Open.** It was found by reading, and is shown only in the core (`TestAPausedGatewaysAbandonedSocketDoesNotEndItsSuccessorsConnection`).
The simulation cannot find it, since its clocks show every pause.

**Cause.** When two gateways have a socket for one tuple, the newer wins. Each measures its own socket's age. If a hypervisor hid 20 s from a gateway,
its sockets look 20 s younger. One that began shortly before the pause then beats a successor's that began during it, and the successor destroys the live one.

**Narrowed.** For an open socket, the client must have given up its connection and reused the port within the pause. The fix for H12e spread that to every TIME_WAIT, of which a busy gateway has thousands.
A successor now never yields to one. But only its agent's memory says that it is a successor, and only for one epoch. So a restart, a handoff or a raised claim in the pause brings that case back.

**Not tried.** The holder could say that it knows no ages from before a [leap of its clock](../docs/design/liveness.md#proof-before-a-reset), and the successor would then win.
But the gate also counts a slow packet as a leap, and a holder that knows no ages loses live connections of its own.
