# T26: a gateway was down just after its restart

**Open.** Its cause is not known.

**Found by:** CI on f0c95555, once, at a load of about 200.

**How it showed.** `TestAFleetOfTheFirstReleaseIsRefusedUntilItsDaemonsHaveStopped` restarts four nodes, the drained gw1 last, and asks for the status at once. That said that gw1 was down.

By reading, there are three ways to that, and for a drained gateway the status does not say which:

- Its agent took over 1 s to answer. At that load this seems the likeliest.
- Its record said that it was unheard, dying or dead.
- Its agent had yet to learn its mode from the store.

**Tried.** Three runs, with 48 busy loops on four cores from the restart on. The whole command took 1.0 to 2.4 s, and every answer was right. The test is unchanged.
