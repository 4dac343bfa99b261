# F3g, open: a drained survivor resets nobody

**Found by** a tester, a model that wrote none of this.

**How it showed.** Of two gateways, one was drained and the other lost power. With `--grace 8s`, 60 of 60 clients still hung at 40 s, while `relay status` said that they were reset.

**Cause.** Only a bucket's successor resets its clients, and a drained gateway is never one. The status did not look.

**Fixed:** the status now says that no gateway is left, and to undrain one (`TestStatusDoesNotSayThatClientsAreResetIfNobodyIsLeftToDoIt`).

**Open:** the clients wait. Nothing was built. A drained gateway must get no new connection, so it would need a kind of claim that resets and accepts nobody.
`TestADrainedSurvivorResetsTheClientsOfTheDead` is expected to fail.
