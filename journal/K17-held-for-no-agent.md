# K17: packets that are held for a dead agent are dropped

**Fixed** where systemd keeps descriptors, as the package's unit has it do. Open elsewhere.

**Cause.** Held packets go to a TAP, whose queue ends with the agent's descriptor. Clients' tries were lost, so they [backed off](slow-restarts.md).

**Fix** (`daemon/agent/linux_hold.go`). When a hold begins, the agent gives systemd a descriptor of the TAP. The next agent goes on with that one, and finds the clients' tries in its queue.
In a lab, with the agent away for 4.3 s, they had their echoes 0.1 s after it was ready. Without the fix that took 2.6 s more, and all 96 held packets were dropped.

An agent of an earlier build cannot open the TAP while systemd has it. So it is taken back 15 s after the last hold began, at an orderly stop, and as soon as the next agent has it.

**Tests.** `TestAClientsTriesOutlastAnAgentThatDiesInItsHandoff` in the lab, which fails without the fix. `TestAPacketThatIsHeldWhileNoAgentRunsIsKeptForTheNext` now hands the descriptor over, and is otherwise the old test.
`TestAKeptHoldWhoseDeviceHasGoneIsNotUsed`.

**Cost.** Two messages to systemd for each drain, neither in a freeze. If an agent crashes in a handoff and the next is of an earlier build, that one does not start until the unit has been stopped.

**Left.** With no supervisor nothing outlives the agent that could hold a descriptor, as in the lab: `TestAPacketThatIsHeldIsKeptThoughNobodyKeepsTheHold` is expected to fail.
A worker must not have it, since it could read and forge every service's packets. An orderly stop in a handoff drops packets too, so that going back to an older package works.
