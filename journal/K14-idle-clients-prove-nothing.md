# K14: idle clients do not show that their gateway is alive (partly open)

**Cause.** A successor knew that the old owner was serving only from acknowledgements that advance. An idle client sends none.

**First fix.** Since [S12](S12-a-strangers-acks.md), any packet from a client draws a challenge (`TestASuccessorSeesThatTheOldOwnerServesAnIdleClient`).
But a successor's word lasts 10 s, and keepalives come every 15 s by default, or never.

**Second fix** (`bpf/nudge.h`). A gate that no front hears wakes a few clients itself. The agent keeps it told of up to 64 connections that have SACK, so this goes on if the agent dies.
On a heartbeat, the gate hands one of those sockets an ACK from far outside its window. The socket's answer takes a blank challenge with it, the client reports that, and the copy of its report draws a real one.

**Tests.** `TestAGateThatNoFrontHearsWakesASilentClient`, `TestAGateThatSomeFrontHearsWakesNobody`, and `TestAGatewayThatCanAnswerOnlyIdleClientsKeepsThem` in the lab.
`TestASuccessorSeesThatTheOldOwnerServesAClientWithoutSACKBesideASilentOne` was expected to fail. It now nominates the silent one, as an agent would, and takes 2.5 s, since TCP answers such ACKs only twice a second.

**Cost.** Two small maps. While no front hears a gateway and their heartbeats still reach it, four clients at a time get about ten tiny segments every 2 s. Fronts of 0.1.0 draw none.

**A false witness.** The gate noted only the handshakes *without* SACK. So an agent that restarted took for a witness any connection that had moved in, or whose note a later one had replaced.
A gateway whose clients all lacked SACK was then declared dead in a one-way cut. Now a connection is a witness only if it is known to have SACK (`TestAConnectionOfWhichTheGateKnowsNothingIsNoWitness`).

**Still open.** No nominee answers, and no other client with SACK sends. If the gateway has no such client, one without must be receiving data.
The only answer that an idle client without SACK or timestamps gives is the same ACK again, which a stranger can send too. Two ways are left to try: a secret in the timestamps that it echoes,
which [steps its clock back](S12-a-strangers-acks.md), and one in the timing of its ACKs, which loss would spoil. `TestASuccessorSeesThatTheOldOwnerServesAnIdleClientWithoutSACK` is expected to fail.

**Review.** The wire's judge passed one-way cuts, half-open connections and a stale front, with nudges on. By reading: a nudge's answer and its challenges meet the lease and every fence, so a gate with no lease sends none.
One more false death was run: an agent is killed while it counts on witnesses, clients without SACK come afterwards, and then the cut. `TestAGatewayWhoseAgentWasKilledKeepsClientsWithoutSACKThroughAOneWayCut` is expected to fail.
It lasts until the next agent starts. A way to try: whoever sees that a gateway is heard, and has had no agent for some seconds, takes its word back. That would widen S12b to it.
