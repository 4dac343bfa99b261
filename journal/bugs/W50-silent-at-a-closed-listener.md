# W50: a closed listener gave up clients that had yet to begin TLS

**Found by:** a tester of the library.

**How it showed.** Workers were replaced by `Shutdown` and exit, each with its successor ready. Of about 52,000 new clients that waited up to 2 s before their first byte, 73 got EOF. All were of TLS. Nothing of theirs had been acknowledged, but P30 does not list that case.

**Cause.** A layer closed a silent client at the first look that came a whole second after `Close`, so that the exit need not wait for it.

**Fix.** At that same look it gives the socket back as a new one, for the agent to pass on, and `Accept` waits a moment for that before it fails. The check that no byte has come is under the socket's lock, so the handshake cannot have read any.
If nobody takes it and it comes back to `Serve`, it is closed as before, or it would go round for ever.

**Tests.** `TestAClosedListenerPassesOnAClientThatHasYetToBeginItsHandshake` fails without it. `TestASilentClientThatNobodyTakesIsStillClosed` shows the bound.

**Cost.** With no other worker, such a client waits longer to be closed, up to `Linger`, and `Accept` may fail a second later.

**W50b (open).** A process that exits as soon as `Close` returns, before `Accept` has failed, still takes its unfinished handshakes with it. `TestAnExitStraightAfterCloseGivesUpNoHandshake` is expected to fail.
Its client has begun, since a silent one is passed on if a busy host delays the exit by a second. No fix has been tried. `Close` would have to wait as long as `Retire` does.
