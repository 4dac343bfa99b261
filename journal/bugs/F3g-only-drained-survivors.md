# F3g: a drained survivor reset nobody

**Found by** a tester, a model that wrote none of this.

**How it showed.** Of two gateways, one was drained and the other lost power. With `--grace 8s`, 60 of 60 clients still hung at 40 s.

**Cause.** Only a bucket's successor reset its clients, and a drained gateway is never one.

**Fix.** While every gateway is down or drained, each front notes who sends. Once all are dead or drained, it resets those clients. It reads the store after it has collected them,
so a gateway that is undrained just then loses none of its own. And it resets nobody if it has heard a later incarnation of the dead, as it would have if the store's disk went back.

At first the resets came after 17 s, since the death waited 10 s for a successor that could not come (`TestADeathAwaitsNoSuccessorIfNoneCanCome`).

**Not chosen:** a claim by which a drained gateway resets and accepts nobody. That host may be powered off at any moment, and nobody watches it, so its buckets would be stranded.

**Tests.** `TestTheClientsOfTheDeadAreResetThoughEverySurvivorIsDrained`, `TestAFrontResetsNobodyWhileAnyGatewayMayHaveAConnection`.

**Cost.** Three maps, and one more word read for each packet that a front steers. `--reset-rate` does not pace these resets: no gateway is left to log in at.

**A wrong guess.** We expected this to hold where each gateway is its own front. There a drain withdraws the front too, so no client's packet reaches any host.

**Left,** as a tester found: a front that lacks its daemon or the store resets nobody. `TestAFrontWithoutItsDaemonResetsTheClientsOfTheLastGateway` is expected to fail.
