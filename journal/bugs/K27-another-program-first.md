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

## K27b: a program that arrives during a freeze

**What it could cost.** A client's packet reaches a socket only if the gate takes it out of the tunnel, so the hold does not depend on the order, and no frozen socket acknowledges anything new.
What leaks is a repeat, which the client drops, or **data that was still unsent at the dump**. The client acknowledges that to the other socket, and Linux ignores every segment that acknowledges more than was sent.
By reading, the connection then hangs unless that socket happens to send as far. That goes for a source after its commit, and for a dormant target before an abort.

**Fix.** A socket with unsent data, or an unsent FIN, is muted from its dump or restore until it wakes (`repair/mute.go`). It gets an IPsec policy of its own, which denies it a route.
That is one socket option, it leaves nothing on the host, the socket still receives, and any later agent can undo it without knowing what came before.

**Test.** `TestAFrozenOrDormantSocketSendsNothingNewThoughItsFenceIsBypassed` takes the fence away altogether, on each side and in each family, and then checks every byte to the end of the stream.
It replaces `TestAProgramThatTakesFirstPlaceInAFreezeLetsNothingPastTheFence`, whose socket was fenced but never dumped.

**Cost.** Nothing for a packet. For a socket with nothing unsent, nothing in a move and one call in an abort. For any other, 2.5 µs on each side (`BenchmarkMuteAndUnmute`, on a busy host), an ACK, and a probe if it has a flight.
Such a socket sends from its activation, not from the opening of the gate. In a long freeze its retransmissions back off, so it relies on the resending that a wake already did. Gateways need `xfrm_user`.

**Handshakes.** A SYN-ACK that bypasses the gate is not noted, so its bucket could move without it. A gate that finds itself overtaken now reports lost notes, and its agent lists every socket
(`TestAGateThatWasOvertakenSaysThatItMayHaveMissedHandshakes`). A program that comes and goes between two looks is not noticed.

**What is left.** For up to a second a client may get a repeated segment from two gateways. The gate's other work on the way out, such as the lease, is still bypassed for that second.

| we thought of | why not |
|---|---|
| binding the socket to a device that does not exist | The kernel would not find it for the held packets, which are replayed before it wakes, and would reset them. |
| shutting its send window | The next agent could not know what to open it to, and header prediction skips an ACK that repeats the last window. |
| a mark, and a routing rule for it | Network managers remove rules, and the application may have a mark of its own. |
| comparing tcx's revision before the commit | It is read under RTNL, Linux 6.1 has none, and it says nothing of the time after the commit, or of the target. |

### Earlier tries

A program that arrives after a check decides what leaves until the next check, or the daemon's next look. So does one that passes on some TCP and not the trial.
The kernel lets any program that has the privilege go first, and tells nobody, so no check can close that gap.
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

**Tried, and not kept: muting every socket that has a flight** ([the patch](../patches/K27-muting-every-flight.patch)). Such a socket could then repeat nothing. But `TestPathMTU` failed in six cases, waiting for a smaller MTU.
We did not trace that. Half-open sockets, and ACKs, would still get past.
