# H30: a dead gateway's client lost its tries to a roll

**Found by:** H30: the fourth check of the promises. H30b: first listed by the fix's author.

**How it showed.** In the audit's `roll-death`, 2 of a dead gateway's 127 clients were reset only 86 s after its reboot. The judge was right.

**Cause.** A gate that cannot rule out a hidden pause [resets nobody](../../docs/design/liveness.md#proof-before-a-reset) until its agent has read the store again, which takes up to a second.
The first packet from each node is such a case. So it happened whenever a gateway first forwarded to another, as at every step of a roll. The reset was dropped, and a client that had backed off waited twice as long again.

The audit does not capture what clients send. Working back along the kernel's timers from the reset at 1160.0 s gives tries at about 1078 and 1106.8 s. gw2 first forwarded at 1077.2, and gw4, just rebooted, was refilled at 1106.3.
That is an inference. But with 200 stray ACKs a second through two drains and a reboot, 240 of 4,607 drew no reset, all within about a second of a first packet.

**Fix.** The gate keeps a reset that only such a leap has stopped, for 2 s. After the next proof a heartbeat sends it, if its tuple still has no socket. It passes every fence again,
so it is as if the client's packet had been slow. See `bpf/resets.h`. The same stray ACKs then all drew a reset, 3,637 of 3,637.

**Tests.** `TestADeadGatewaysClientLosesNoTryToALeap`, `TestAKeptResetIsNotSentOnceItCouldBeWrong`.

**Cost.** One more pinned map, of 640 KiB.

**H30b: a bucket that moves.** The try was still lost if its bucket moved within that second. Only the owner can know that a tuple has no socket, so the gate now keeps the reset through the handoff,
and passes it on through the tunnel. The owner treats it as one that it had kept itself. `TestADeadGatewaysClientLosesNoTryThoughItsBucketMoves` now waits for the second gateway's reset,
and `TestAResetThatIsPassedOnSparesTheNewOwnersConnection` shows its limit. It costs a new kind of frame, which an older gate drops.

**A bug in that fix.** Each reset that waited for a handoff used up a heartbeat, so those behind it expired (`TestResetsThatWaitForAHandoffHoldUpNoOther`).
It was found by reading, after a chaos run (seed 7, 40 faults, on an overloaded machine) in which 14 of a dead gateway's clients lost a try as three gateways were being frozen. That it caused those is not shown.

**Left.** The try is lost if the bucket is quiet by then, the tuple has a route, no front's daemon is running, the store takes over 2 s, or 8,192 later resets push it out, as a stranger's ACKs can
(`TestADeadGatewaysClientLosesNoTryThoughManyFollowIt`). No queue can cure that last: a gate that may not reset cannot tell a stranger's ACK from the client's, and a stranger can send more than any queue holds.

**Review.** A kept reset was not quite a slow packet: only the fences looked at its route, and they come after any wait for a neighbour's address. After a hidden pause, the gate may keep the reset of a successor's
live connection. It then found no socket while the bucket was away, and if the bucket came back during that wait, the reset left. Now the route is read before the socket, as for a client's packet.
`TestAKeptResetDoesNotWaitForItsBucketToReturn` failed before that.

The rest was by reading. A reset leaves only under a proof that is newer than the leap, and with a lease. Routes and sockets are read afresh, so an agent's restart changes nothing.
A later connection on the tuple has other numbers, and a client that is still connecting ignores a bare reset. A stranger gets one reset for each packet, as from the kernel.

**Review of that repair,** by somebody who did not write it, on real kernels. A kept reset was made to wait for a neighbour while its tuple was away, and the tuple came home during the wait. "Away" was a bucket that was forwarded, quiet,
unknown, dormant or committed, a straggler's route, and a follow-up's. None of the 21 runs sent the reset, and all 3 in which the tuple stayed at home did. IPv6 was not run.

**Review of H30b.** By reading: a reset that is passed on meets the new owner's own checks of route, socket and lease, as the client's packet would. Only a member can pass one, and a client's packet cannot look like one.
Each hop costs it 60 ms, so none circles. Its tests pass under the race detector. Nothing was found.
