# K17: packets that are held for a dead agent are dropped

**Found by:** not recorded; the review of 10ca791 listed it from the record.

**Cause.** Held packets go to a TAP, whose queue ends with the agent's descriptor. Clients' tries were lost, so they [backed off](slow-restarts.md).

**Fix** (`daemon/agent/linux_hold.go`). When a hold begins, the agent gives systemd a descriptor of the TAP. The next agent goes on with that one, and finds the clients' tries in its queue.
In a lab, with the agent away for 4.3 s, they had their echoes 0.1 s after it was ready. Without the fix that took 2.6 s more, and all 96 held packets were dropped.

An agent of an earlier build cannot open the TAP while systemd has it. So it is taken back 15 s after the last hold began, at an orderly stop, and as soon as the next agent has it.

**Tests.** `TestAClientsTriesOutlastAnAgentThatDiesInItsHandoff` in the lab, which fails without the fix. `TestAPacketThatIsHeldWhileNoAgentRunsIsKeptForTheNext` now hands the descriptor over, and is otherwise the old test.
`TestAKeptHoldWhoseDeviceHasGoneIsNotUsed`.

**Cost.** Two messages to systemd for each drain, neither in a freeze. If an agent crashes in a handoff and the next is of an earlier build, that one does not start until the unit has been stopped.

**With no supervisor** nothing outlives the agent that could hold a descriptor. A worker must not, since it could read and forge every service's packets.
So the gate also keeps one held frame of each flow, its earliest with data (`bpf/handoff/tries.h`). The next agent replays those, and the ACK ends each client's backoff.
Tests: `TestAPacketThatIsHeldIsKeptThoughNobodyKeepsTheHold`, `TestAClientIsAnsweredByTheNextAgentWithoutTryingAgain`.
It costs a lookup for each held packet, and 2 KB for each such flow until a second after its hold. There is room for 16,384, of up to 1,600 bytes, so a client that sends jumbo frames still backs off (K17c, `TestAJumboFrameIsKeptForTheNextAgent`, expected to fail).

**Review.** Run on labs, in both IP families, with a stand-in for systemd: a source and a target killed at five points, an absence of 20 s, 60 KB from each client, a second kill during the start, and a gateway that was declared dead meanwhile.
No start was wedged, and every client had its echo. An older agent started after an orderly stop. After a crash it did not, as the cost says, and a new one then did. `TestUpkeepUnderSystemd` passes.
A second kill dropped 16 packets, since the next agent takes the descriptor back and does not store it again. That is left so: an agent that crashes again and again is the one that gets rolled back.
By reading, a target that is in doubt for over 15 s is not covered either, and an old frame meets the gate afresh, as it does after a pause.
The lab's test still passes if the next agent opens a new queue instead of the kept one. Only the datapath's test shows that the queue is read.

**Later.** The next agent set the kept device up again, which took it down for a moment. On a busy host the test lost held packets in 2 runs of 32. A kept device is now left up, and 24 runs lost none.
