# K27: another eBPF program could bypass the fence

**Found by:** K27: not recorded; the review of 10ca791 listed it from the record. K27b: not recorded.

**How it showed.** A program that put itself first on the link, and passed packets straight on, let a frozen socket's byte reach its client.

**Cause.** The order of the programs was checked on a timer, and not when a fence went up.

**Fix.** An agent tries its fence before it freezes, before it restores and before it commits (`Gate.CheckFence`). It sends one packet down the link, which the gate counts and swallows.
If that does not arrive, the agent retakes first place there and then. If it cannot, the handoff aborts and says why. That also covers a deleted `clsact` qdisc.

**What would not do.** Asking the kernel for the order each time. It answers under RTNL, which a busy host holds for seconds, with clients frozen.
Nor would `TC_ACT_STOLEN` for the trial: tcx passes such a packet on, as a chaos run showed.

**Tests.** `TestAProgramThatTakesFirstPlaceLetsNothingPastTheFence`, `TestAGateThatIsOffItsLinkCannotFence` and `TestNothingIsCommittedWhileAGateCanBeBypassed`.

**Cost.** Three packets for each handoff, none of which leaves the host unless the gate is bypassed. Each is a TCP reset from the VIP to 224.0.0.254.
A firewall that drops it on its way out makes the agent ask the kernel, and so a handoff can wait for RTNL.

**Still open (K27b).** A program that arrives after a check decides what leaves until the next check, or the daemon's next look. So does one that passes on some TCP and not the trial.
The kernel lets any program that has the privilege go first, and tells nobody, so no check can close that gap. `TestAProgramThatTakesFirstPlaceInAFreezeLetsNothingPastTheFence` is expected to fail.
A second fence in netfilter would run before any of the link's programs. We tried to load one, and the kernel refused: such a program sees the packet only
as a kernel structure, which it may read only under the GPL. Legacy iptables' `bpf` match needs no such licence, and has not been built. It would run on every segment, and since it cannot know whether
the gate will be bypassed, it would have to drop first. By reading, TCP takes a firewall's drop for a loss and backs off, where it takes the gate's for a full queue and soon tries again. So every freeze would pay for this rare one.

**Tried, and not kept: a second fence on the cgroup.** A `cgroup_skb/egress` program of 20 lines read the same routes, and dropped a frozen connection's segments before they reached the link. It can tell TCP either
that the queue was full or that the segment was lost, so it has not the fault of a firewall's drop. With another program first on the link, a frozen socket's byte stayed in, and two fleet tests of drains and moves passed. But:

- It sees every network namespace in its cgroup, and we found no way for it to tell them apart on Linux 6.1. With two gateways on one kernel, one that had committed a handoff silenced the other, which was the rightful owner, for as long as that record stood.
- It left SYN-ACKs to the gate, which must note each. Two of them got past in 4 s.

**Tried, and not kept: the same, for marked sockets only.** A prototype fenced only a socket that its own agent had lent, by its handoff's record. That spares any other gateway's, which have no such mark.
In three runs of three, with another program first on the link, the marked socket's byte stayed in, and left at the thaw. But a repeated SYN-ACK got past, and so did an unmarked socket's byte.
Nobody can mark a half-open socket, so two gateways could still send for one tuple. It would narrow the bug, at the price of a second fence in every freeze. It was not tried on restored sockets, or in a fleet.

**Review.** Drains passed behind the lab's firewall, and on gateways that are fronts too. With a rule that dropped every trial, a drain of 10,000 connections took 1.40 s instead of 1.25,
and its stalls stayed under its control's. The trial arrives on a host with no route at all, and past a queue that sends nothing. We did not try a dropped trial while RTNL was held.
