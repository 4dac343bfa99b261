# L10: the store lost writes by default

**Found by:** the review of 10ca791, which reproduced a known issue.

**How it showed.** A member acknowledged a write, and was rolled back in place while the leader was down. It elected the third, which
had never had that write, and they answered without it.

**Cause.** A member on what looked like its original files waited only 5 s for a silent one. A snapshot of the device looks just the same.

**Fix.** `--wait-for-all` is the default. After 5 s the member logs an error with whom it waits for, both ways to go on, and the risk.

**Tests.** "a snapshot while the old leader is down" in `TestAStoreOnAnOldDiskLosesNoWrite`, and
`TestTwoStoresOfThreeWaitForTheThirdAndSayHowToGoOn`. Both fail without the fix.

**Cost.** While one member of three is down, restarting a second stops the store until the first is back or the operator acts. That took
5 s before. Connections are served meanwhile, but drains, undrains and failover wait. Two members cannot boot without the third.
No rule can avoid this: the two see the same whether or not one of them was rolled back.

**Changed tests.** `TestTwoStoresOfThreeRestartWithoutTheThird` asserted the old default, and now gives `--wait-for-all=false`.
The judge of `relay lab chaos` counts a member that was restarted while another was out as out until that one is back.

**Review.** The rules were read against each order of starting, with one disk rolled back, and no lost write was found. The judge's allowance is needed, since a run can restart one
member during another's long fault. It excused too much beside a filter of one port, which keeps no member waiting, and too little for a member that waits for one and then for the other. `TestOnlyARestartBesideAnAbsentMemberKeepsTheStoreOut` now holds it to what the store does.
