# K52b, K52d: a client's proof needed the successor's agent

**Found by** the author of [K52's fix](K52-witness-without-agent.md), and by a tester of it. Both are models.

**How it showed.** K52b: a gateway that only its clients heard was declared dead, if its successor's agent stopped before the first proof.
K52d: if such a gateway did die, a witness's agent that kept crashing put that off for ever.

**Cause.** The gate had the proof, but only its agent could pass it on, and it had no date. So the fronts had to guess what an agent's absence meant, and each guess was wrong in one case.

**Fix.** The gate dates its signs, and goes on challenging though nobody collects them. While a gateway is unheard, each front asks every gate for the age of its last sign, and counts the grace period from that.
A death waits for a witness's agent only if its gate does not answer, as one of 63ae1b46 does not.

**A wrong start.** The question was signed like any signal. By reading, a front of 63ae1b46 on the gate's host would take it for an answer from the asker's own gateway, with the wrong incarnation, and miss that gateway.
So it is signed with the key's halves swapped, and such a front drops it.

**Tests.** `TestASuccessorsGateSpeaksWithoutItsAgent`, `TestAWitnessWhoseAgentKeepsCrashingDoesNotPutADeathOffForEver`, `TestASuccessorWithNoAgentKeepsGettingProofs`,
and on a fleet `TestASuccessorsGateKeepsAGatewayAliveWithoutItsAgent`.

**Cost.** Two signals and a map. During a grace period a front sends twice as many small packets.

**K52c, narrowed.** Once the buckets have successors, a death waits for no agent, so the first that returns resets its clients at once (`TestSuccessorsWithoutAgentsMakeNoDeathLate`).
With no successor, nobody sees the clients' answers, so a dead gateway cannot be told from one that serves. That wait must stay.
