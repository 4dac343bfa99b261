# W42d: fronts that booted with the wrong time silenced a gateway

**Found by** a model that reviewed [the lease's clocks](../decisions/one-clock.md#what-a-review-found).

**How it showed.** In a test, a gate could answer no front, and its front booted a minute behind. The lease ran out, though packets kept coming.

**Cause.** The clock in a front's packets starts from its time of day. If that goes back, every packet looks old, and only a round trip can show otherwise.

**Fix.** A front that has booted asks up to five agents for the time, and starts from the median if that differs by over a second.
We had meant a heartbeat to name its boot. But the gate would have to guess that the first such packet was prompt, and a wrong guess lets a dead gateway send.

**Test.** `TestAFrontThatBootsWithTheWrongTimeKeepsALeaseByTheAgents`.

**Cost.** A front boots up to a second later if one of those agents hangs.

**Left.** If no agent answers, or an agent on the front's own host has started first, the front has only its own clock. `TestALeaseOutlastsAOneWayCutInWhichEveryFrontBootsWithTheWrongTime` is expected to fail.
