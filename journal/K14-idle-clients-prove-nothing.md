# K14: idle clients do not show that their gateway is alive (partly open)

**Cause.** A successor knew that the old owner was serving only from acknowledgements that advance. An idle client sends none.

**Fix.** Since [S12](S12-a-strangers-acks.md), any packet from a client draws a challenge. So a keepalive from either end is enough (`TestASuccessorSeesThatTheOldOwnerServesAnIdleClient`).

**Still open.** No client of the gateway sends anything, or only those without SACK do, while others have it.

- With no packet, the successor sees just what it would see of a dead gateway, and it knows no tuple to ask. The gateway would have to go through its sockets unasked, which takes its agent, and has not been tried.
- A client that has neither SACK nor timestamps repeats nothing that its gateway can choose, so a stranger can send all that it sends. It is believed only on a gateway that has no other kind, or S12 would be back everywhere.

`TestASuccessorSeesThatTheOldOwnerServesAClientWithoutSACKBesideASilentOne` is expected to fail.
