# V31, V57, F3e, open: nodes that act on what they last knew

**Found by** readings of the documents, which admitted them. Each is now narrower. What is left of each is a node that sees just what it would in a case where it must go on.

## V31: a front that missed a drain

A drain exits 0 beside a silent front, which may return with old steering.

**Built.** Another front now sends it the claims as soon as it answers a ping, where it first waited for that daemon to miss three calls. On a busy host, with that daemon stopped, the first claim came
0.35 to 0.42 s after a cut healed, against 2.5 to 2.9 s (three tries each). `TestAFrontThatReturnsIsToldAtOnce` covers the count.

**Left.** Nobody can tell that front from one that is off, and a drain must succeed beside one that is off. A client's packet may reach it before any news does. It can only drop that, or steer it by the old table,
and either way the client sends again. None is reset. `TestAFrontThatMissedADrainSendsNobodyToThatHost` is expected to fail.

**Tried: to fail the drain until the operator has vouched for that front** ([the patch](../patches/V31-failing-beside-a-silent-front.patch)). `TestADrainOutlastsAFrontThatNobodyHears` then fails at its first drain.
One front of forty that is off would fail every drain, roll and shutdown of the fleet, and hosts on notice have no operator to ask. What that would spare is a retransmission, which a front's fault is already allowed to cost. It was not kept.

## V57: a hidden pause

A lease runs by the gateway's clock, so a pause that is hidden from the clock uses none of it. The gate heard of its death only when it asked for a lease, and one that is its own front might never ask.

**Built.** Every front's daemon now tells a dead gateway's gate so, four times a second (`TestADeadGateIsToldSoUnasked`). That costs four datagrams a second from each front, for each dead gateway that is not removed.
We had meant to end the lease at a leap in a sender's clock. But no front that knows of the death sends that gate a clock.

**Left.** The pause may come between the gate's last check and the wire, so no check on that host can stop every segment. `TestADeadGatewayWhosePauseWasHiddenSendsNothing` is expected to fail.
That is now a stated limit.

**Its resets are stopped,** which were the harm. The gate went by a proof that was under 1.2 s old on its own clock, and by its senders' clocks to show a hidden pause. Its own front has the same clock, and another's wraps every 550 s.
Now it keeps every bare reset for an unknown tuple (`strays` in `bpf/failover/resets.h`), and sends it only once a reading of the store that was *asked for after the segment came* says that it has no successor.

**The argument, for a second reader.** A successor needs a mark in the store before it serves anybody. The reading is linearizable, so at some time after the segment came there was no mark, and no successor had the connection that the segment belongs to.
The clock is used only to order two events on one host, which a pause cannot change. A pause after the reading lets out a reset that was already right, with that old segment's number.
A reset that refuses a SYN, and a connection's own, go as before: the first ends no connection, and the second has the numbers of one that no successor has.

| option | verdict |
|---|---|
| Send each reset by way of another host | The last host of three would send none. The store's word costs nothing new, since resets already needed it. |
| Wait only on a host that is its own front | It leaves the pause of a multiple of 550 s. |
| More bits of clock in the tunnel | There is no room, and it does nothing for a gateway's own front. |
| Read the store at once for each stray | A scan would load the store. |
| One queue for these and the waiters' resets | A flood of stray ACKs would push out the resets of a dead gateway's clients. |

**Cost.** Such a reset comes up to 450 ms later, and 16,384 fit between two readings. The agent prompts the gate after each reading, so no front's daemon is needed.

**A full queue broke P15.** At first a client that found no room lost that try. Of 56,000 that had sent while their only gateway was off, 1,540 were reset at second 27 and not at 14, and a later try can be two minutes away.
Resets that a successor passes on were dropped for good in the same way. Now a full queue makes the gate go by its last reading until the next, as 0.2.0 always did, and all 56,000 were reset at their first try (one run each).
That leaves V57b: a hidden pause, and then over 16,384 strays. A large reboot is far likelier than that. A trie that the agent empties would close it, and was not built. `TestAStrayThatFindsNoRoomStillResetsItsClient` covers the full queue.

**Wrong guesses.** The first version served the waiters' queue first, which never empties while one of its resets waits for a handoff. It also took 6 MiB, past the test of an idle gate's size.

**Tests.** `TestOnlyAProofThatFollowsAStraySegmentResetsItsClient` is new. `TestAHiddenPauseEndsTheRightToReset` now asks about a refusal of a SYN, which is what the clocks still govern. H30b's test puts its reset in the waiters' queue, which is the one that overwrites.

## F3e: a front that only the routers hear

It showed on three hosts, with one cut from its peers, its front's daemon stopped, and UDP to the VIP dropped.

**Built.** A front's [questions](F3d-output-waits-after-a-lull.md) now go by TCP too, and say whether the routers use it. If so, no death passes over it.
`TestAHostThatTheRoutersStillUseIsNotDeclaredDeadThoughTheyDropUDP` cuts by address. Its first version cut between the router's ports, and the host was still declared dead.

**Left.** That second cut. Both sides see just what they would had the other lost power, so [no rule can mend it](../decisions/a-front-that-is-lost-too.md).
`TestADeadGatewayGetsNoLeaseFromAFrontThatOnlyTheRoutersHear` is expected to fail.

## A lead that was no bug

A tester saw a front stay preferred though it alone had lost the store. Its steering was still right. It makes way at the first change that it misses, as `TestAFrontMakesWayOnlyForOthersThatDoBetter` requires. The guide left that out.
