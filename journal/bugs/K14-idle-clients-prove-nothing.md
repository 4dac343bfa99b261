# K14: idle clients do not show that their gateway is alive (partly open)

*[Cause 8](cause-8-death-by-timer.md) has since settled K14.*

**Found by:** the audit (finding 17); the review of 10ca791 listed it from the record.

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

**Review.** The wire's judge passed one-way cuts, half-open connections and a stale front, with nudges on. By reading: a nudge's answer and its challenges meet the lease and every fence, so a gate with no lease sends none.

## Clients without SACK

**How it showed.** An idle client without SACK proved nothing. And a busy one's forgeable sign was ignored if the gateway counted on witnesses: its agent had been killed, or those had vanished.

**Third fix** (`bpf/tally.h`). Such a client's only answer is the same ACK again, so the secret is how often. A successor picks one of eight numbers, the gateway sends that many old bytes,
and the successor counts the ACKs. Ten more right counts than wrong ones are a proof. It needs no agent on the gateway, no timestamps and nothing in the store, and it can only keep a gateway alive.
A gate also keeps eight clients of its own choosing to wake, and a quarter of the agent's nominees may lack SACK.

**Tests.** `TestASuccessorSeesThatTheOldOwnerServesAnIdleClientWithoutSACK` and `TestAGatewayWhoseAgentWasKilledKeepsClientsWithoutSACKThroughAOneWayCut` were expected to fail, and pass as they were.
The others are in `tally_test.go`, of which `TestNoClientCanGuessTheTalliesOfAGatewayThatSendsNothing` plays the stranger.

**Cost.** Two maps, and one more socket lookup for each handshake. While no front hears a gateway, up to eight clients get about 25 tiny segments a second. A stranger's chance is about 1 in 300 million for each guess, and he has five a second on each tuple.

**Still open.** Loss spoils a count. This is the longest that a successor went without a sign, in three runs of 40 s, with one client that was sent a byte every 100 ms. A sign lasts 10 s.

| loss each way | a tally's proof, s | acknowledgements that move on, s |
|---|---|---|
| 0 | 4.7 to 4.8 | 0.3 |
| 1% | 5.5 to 5.6 | 0.3 |
| 3% | 5.6 to 10.2 | 0.3 to 0.5 |
| 5% | 10.4 to 13.0 | 0.5 to 0.7 |
| 10% | none came | 0.7 to 0.9 |
| 20% | none came | 1.7 to 8.4 |

One good path among the eight is enough. A stranger who knew of the cut could hold all eight places with connections of his own. `TestAClientWithoutSACKIsAWitnessThoughHalfOfItsACKsAreLost` is expected to fail.

More rounds would bear more loss, but no rule is right for every path. If a path passes on nothing that depends on what the gateway sent, a successor sees the same whether the gateway is on or off.
It must then bury a live one, or keep a dead one for ever.

**Review of the tally.** It did two new harms. Both were run, and are repaired.

- *It silenced better witnesses.* A client with SACK repeats its ACKs too, after a loss or to open its window. It was then tallied, got no other challenge, and its answers were not counted.
  With one such client, no proof came in a minute. Now a segment with a SACK block asks for no tally, and a flow that is known to have SACK is given none
  (`TestAClientWithSACKIsAWitnessOnAPathThatLosesPackets`, `TestAClientWithSACKIsAWitnessThoughItKeepsRepeatingItsACKs`).
  By reading, a slow reader whose handshake the gate has forgotten can still be, for as long as it keeps one of the eight places.
- *An answer never grew old.* A keepalive 6 s after the gateway's end was taken for a proof, and each client could have kept one for as long as it liked. A score is now forgotten 4 s after its last pick (`TestAnOldTallyIsNoProof`).

By reading, a stranger who guesses on all 16,384 scores, with 300,000 packets a second, wins 10 s about once an hour.

**Review of those repairs.** The first has a cost. A client may agree on SACK and report no duplicates, as Linux does with `tcp_dsack=0`. It can answer no challenge, and is now given no tally either.
It proved nothing before there were tallies, and proves nothing again (`TestAClientWithSACKThatReportsNoDuplicatesIsAWitness`, expected to fail). Each row is one run, of at most 25 s.

| a flow with SACK is given | time to a proof from such a client: busy | idle | a slow reader that does report them |
|---|---|---|---|
| challenges, as now | none | none | is a witness |
| a tally, when one is asked for | 4.7 s | 7.0 s | is silenced, as above |
| both | 7.5 s | none | is a witness |

Neither was kept. The second loses the commoner client. In the third, the answers to challenges presumably spoil the count. Not tried: a holder could note which flows have reported a duplicate, and tally the rest.
