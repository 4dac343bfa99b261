# O9, O10: going back to 63ae1b46 stopped a roll, and spoiled the next upgrade

**Found by:** a tester of the operator's tools, under a real systemd. Neither was in a release.

**How it showed.** The guide's roll back stopped at its first host if `ssh` returned late, and blamed a unit that was active (O9).
After a roll back, a second upgrade by plain reboots left each host "drained for a roll". The last had nowhere to go, and its 90 clients were cut off (O10).

**Cause.** An older daemon says neither when its host booted nor whether it drains at a shutdown, and the roll took both for the worst. Nor does it touch the file of orders, so the next new daemon believed a stale one.

**Fix.** The roll judges such a host as 63ae1b46 did, by its new boot alone. The package deletes the orders when it is installed over a running daemon that keeps none.

**Tests.** `TestAHostMayBootIntoAReleaseThatDoesNotSayWhenItBooted` and `TestAnUpgradeDropsTheOrdersThatAnOlderDaemonHasIgnored`.

**Cost.** Without the package, delete those files yourself after going back. The guide says so.
