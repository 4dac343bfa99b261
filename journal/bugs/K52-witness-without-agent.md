# K52: a successor's silence was taken for its word

**Found by** a tester, a model that wrote none of this.

**How it showed.** Only its clients heard gw1. The agent of its successor was killed for 20 s, and all gw1's clients were reset.

**Cause.** Only a successor's agent stores a client's proof, which lapses after 10 s. The fronts took no proof for no service.

**Fix.** A [sighting](K51-grace-used-up-while-present.md) names its witness. No grace period runs while a witness is up and has no agent.
And while no other gateway has an agent, the death waits until one has had its 4 s to take over and look. Nobody could have reset a client meanwhile.

**Not chosen:** waiting for every successor's agent. One stopped agent would then keep all the clients of a host that lost power from being told.
That left [K52b](K52b-a-gate-speaks-for-itself.md).

**Tests.** `TestNoGracePeriodRunsWhileAWitnessHasNoAgent`, `TestADeathWaitsForAnAgentThatCouldSpeak`.

**Cost.** If such a gateway then does lose power, its clients wait for the witness's agent, or for `relay dead`.
