# K51: a gateway's grace period ran while it was known to live

**Found by** a tester, a model that wrote none of this.

**How it showed.** gw1 was cut from the front for over its grace period, and reached the store. Then its agent was killed, or lost the store. It was dying 3 s later, and all its clients were reset.

**Cause.** The grace period ran from the last heartbeat. The agent's lease, or a client's proof, held the verdict off only at that instant.

**Fix.** An unheard gateway's agent writes a sighting each second, and so does one that has a client's proof. Each starts the grace period again. A new front then withholds its word, which binds fronts of 63ae1b46 too.

**Not chosen:** starting again while the lease is there. It outlives a host by 3 s, and an election renews it, so every real death would be late. Trusting it only after 7 s of silence would leave the bug whole at `--grace 5s`.

**Tests.** `TestAGracePeriodRunsFromTheLastSighting`, `TestNothingThatIsLeftOverPutsADeathOff`, `TestAFrontThatWasWithoutTheStoreCountsTheSightingsThatItMissed`.

**Cost.** A write a second for each such agent. Fronts read the evidence all through a grace period, and not only after it. An agent of 63ae1b46 writes no sighting, so it has the bug until it is upgraded.
