# T4: chaos waited five minutes for a death that had been declared

**Found by:** chaos.

**How it showed.** Chaos seed 360606 ([the campaign](../decisions/stricter-chaos.md#ten-seeds-at-once)) reported that the frozen gw2 was never declared dead, and that it could not be undrained.

**Cause.** `bury-gateway` struck at 42:58.3, when gw2 was drained: it had rebooted, and the store had been out since. A front's log shows it declared dead at 43:05.8.
But chaos looks for "was declared dead" in `relay status`, which names no trouble for a drained gateway, since that is off on purpose. So chaos kept gw2 frozen for five minutes,
and the operator's five minutes for the undrain ran out meanwhile. Thawed, it started at 47:59.9 and was serving a second later. No client was harmed, and Relay did nothing wrong.

It needs only that the freeze meets a gateway between a drain and its undrain, so `TestDrainsGoRoundSickTargetsAndAGatewayComesBackFromDeath` can meet it too.

**Fix.** If `relay status` shows the gateway down with no trouble, chaos takes a front's log instead, which must name the death of its latest incarnation
(`TestOnlyItsLatestIncarnationsDeathBuriesADrainedGateway`). The five minutes stay, and it must still come back as a new incarnation.

Since then `relay status` says that a drained gateway was declared dead, though not as a trouble (`TestStatusSaysThatADrainedGatewayIsDead`).

**Review.** Someone who did not write this change read it, and found that it admits only the case above. The seed has not been run again.
