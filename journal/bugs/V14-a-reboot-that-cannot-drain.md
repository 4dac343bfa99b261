# V14: a reboot that cannot drain

**Found by:** a reading of the guide to installing, which admits it.

**How it shows.** A host is rebooted with no `relay drain`. If no gateway can take its clients, its worker is paused, or the store is away for five minutes, those clients are reset.

**Cause.** The drain runs as a unit stops. By then systemd has ended the logins, and no unit can call the shutdown off.

**Open; nothing was built.** With no target, or a worker that gives up no state, no design moves a connection. Once it has begun, all that is left to choose is how long to wait, and `TimeoutStopSec` does that.
To wait for ever would hang the last host of a fleet that is powered off, with nobody able to log in. A handoff without the store would have no stored intent, which a failover needs to find its bucket.

**Test.** `TestAShutdownWithoutTheStoreLeavesNoClientBehind` is expected to fail.

**Left to try,** says a tester: hold a logind inhibitor while a drain could not finish. It would act before the shutdown begins, but not against `--force`, or root on an older systemd.
