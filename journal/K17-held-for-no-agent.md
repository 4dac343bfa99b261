# K17: packets that are held for a dead agent are dropped

**Open.** No fix has been tried.

**Cause.** Held packets go to a TAP, whose queue ends with the agent's descriptor.

**Test.** `TestAPacketThatIsHeldWhileNoAgentRunsIsKeptForTheNext`, which is expected to fail.
One SYN is held between two agents, and is never answered.

**The fix to try.** Keep the TAP's descriptor in systemd's store, as [slow-restarts.md](slow-restarts.md) says. The test must then hand it over too.
