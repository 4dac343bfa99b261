# V31, V57, F3e, open: nodes that act on what they last knew

**Found by** readings of the documents, which admitted them. Each is now narrower. What is left of each is a node that sees just what it would in a case where it must go on.

## V31: a front that missed a drain

A drain exits 0 beside a silent front, which may return with old steering.

**Built.** Another front now sends it the claims as soon as it answers a ping, where it first waited for that daemon to miss three calls. On a busy host, with that daemon stopped, the first claim came
0.35 to 0.42 s after a cut healed, against 2.5 to 2.9 s (three tries each). `TestAFrontThatReturnsIsToldAtOnce` covers the count.

**Left.** Nobody can tell that front from one that is off, and a drain must succeed beside one that is off. A client's packet may reach it before any news does. It can only drop that, or steer it by the old table,
and either way the client sends again. None is reset. `TestAFrontThatMissedADrainSendsNobodyToThatHost` is expected to fail.

## V57: a hidden pause

A lease runs by the gateway's clock, so a pause that is hidden from the clock uses none of it. The gate heard of its death only when it asked for a lease, and one that is its own front might never ask.

**Built.** Every front's daemon now tells a dead gateway's gate so, four times a second (`TestADeadGateIsToldSoUnasked`). That costs four datagrams a second from each front, for each dead gateway that is not removed.
We had meant to end the lease at a leap in a sender's clock. But no front that knows of the death sends that gate a clock.

**Left.** The pause may come between the gate's last check and the wire, so no check on that host can stop every segment. `TestADeadGatewayWhosePauseWasHiddenSendsNothing` is expected to fail.
Its resets could be stopped, by sending each by way of another host. That was not built: it would end all resets on the last host of three.

## F3e: a front that only the routers hear

It showed on three hosts, with one cut from its peers, its front's daemon stopped, and UDP to the VIP dropped.

**Built.** A front's [questions](F3d-output-waits-after-a-lull.md) now go by TCP too, and say whether the routers use it. If so, no death passes over it.
`TestAHostThatTheRoutersStillUseIsNotDeclaredDeadThoughTheyDropUDP` cuts by address. Its first version cut between the router's ports, and the host was still declared dead.

**Left.** That second cut. Both sides see just what they would had the other lost power, so [no rule can mend it](../decisions/a-front-that-is-lost-too.md).
`TestADeadGatewayGetsNoLeaseFromAFrontThatOnlyTheRoutersHear` is expected to fail.

## A lead that was no bug

A tester saw a front stay preferred though it alone had lost the store. Its steering was still right. It makes way at the first change that it misses, as `TestAFrontMakesWayOnlyForOthersThatDoBetter` requires. The guide left that out.
