# V31, V57, F3e, open: nodes that act on what they last knew

**Found by** readings of the documents, which admitted them. Nothing was built for any.

**V31.** A drain exits 0 beside a silent front, which may return with old steering. Nobody can tell that front from one that is off, and a drain must succeed beside one that is off.
If the front dropped packets whenever it lacked the store, the loss of the store would stop all traffic, and these clients would wait just as long. So some of their packets must be lost; none is reset.
But with its daemon stopped, it gets other fronts' claims only after 3 s, and that could be shorter. `TestAFrontThatMissedADrainSendsNobodyToThatHost` is expected to fail.

**V57.** A lease runs by the gateway's clock, so a pause that is hidden from the clock uses none of it. Nothing on the host shows the pause until another host's packet comes, so the first segments cannot be stopped.
A leap in a sender's clock could end the lease, and now only puts resets off. A slow packet looks the same, so each would then cost a round trip. `TestADeadGatewayWhosePauseWasHiddenSendsNothing` is expected to fail.

**F3e.** [No rule can mend it](a-front-that-is-lost-too.md): that gateway sees just what the last host of three does. `TestADeadGatewayGetsNoLeaseFromAFrontThatOnlyTheRoutersHear` is expected to fail.
