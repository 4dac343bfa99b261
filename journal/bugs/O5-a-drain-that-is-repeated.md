# O5, O6: a drain that had cut clients off was repeated

**Found by:** a tester of the operator's tools. The boot's part was that tester's lead.

**How it showed.** A server closed some connections when it was asked to move them. The drain stopped, as P70 says. But a roll tried again with other targets, lost a client on every gateway, and exited 0 (O5).
Removing the package went on until all 99 clients were gone, and exited 0 (O6). `relay-undrain.service` restarted a failed refill every second.

**Cause.** Nothing but its text told that failure from any other, so each caller's retry took it too. And `prerm` used a shutdown's drain, which rightly goes on, since the host goes down anyway.

**Fix.** The failure has its own code, which no other failure of the same operation hides. A roll stops at it. `prerm` runs `relay host drain --stays-up`, which is an ordinary drain.
A real shutdown still goes on, but exits 1 if any of its tries cut a client off. A refill says that no operator asked for it, and an agent whose last move cut clients off gives it nothing.

**What lost.** An exit status for `RestartPreventExitStatus` would have stopped that unit's retries, but not the next host's boot. So the source remembers instead.

**Tests.** `TestADrainThatCutAClientOffStopsTheRoll`, `TestOnlyAHostThatMustGoDownDrainsOnAfterClientsWereCutOff` and `TestABootRepeatsNoMoveThatCutClientsOff`.

**Cost.** An agent of 63ae1b46 reports this as the application's failure, so a roll retries no failure of that kind. Such an agent, or one that has restarted since, still answers a refill.
A removal is now refused if no target has all of the host's services.

**The rest.** A verdict was lost with its agent, so a roll or a deadline tried again, and could exit 0. The agent now pins its last loss. A try that follows another unasked says when the first began,
and fails if any client was cut off since, here or on a target. A cancel on an agent of 63ae1b46 is known by its words. Such a try costs one call to each gateway.
Tests: `TestARestartedAgentRepeatsNothingThatCutClientsOff`, `TestACancelOnAnAgentOfTheLastReleaseIsNotRepeated`.
