# V15: a roll refilled a host that was about to reboot

**Found by:** a reading of the guide, which admitted it. A tester then reproduced it.

**How it showed.** With no `--reboots`, a hook returned as `shutdown -r +0` does. A second later the roll undrained the host and refilled it. It went down 5 s after that, with its clients. That breaks P55.

**Cause.** To say nothing meant that the hook does not reboot.

**Fix.** A daemon reports a shutdown that systemd has scheduled, and such a host is not healthy, just as one whose shutdown has begun. And a roll that is told neither `--reboots` nor `--reboots=false` leaves each host empty for 15 s, by when a reboot is one or the other.

**What lost.** To refuse a roll that does not say would need no timer, but breaks every script whose hook does not reboot. So a reboot that something other than systemd delays by over 15 s still needs `--reboots`. Without it, only `relay-drain.service` saves those clients.

**Tests.** `TestARollWatchesForARebootUnlessItIsToldWhetherOneComes` and `TestAHostWhoseShutdownIsScheduledStaysDrained`.

**Cost.** 15 s for each host, in a roll that does not say.

**Still open, with V42.** A hook is any command. One that does nothing, and one that has some other machine cut the host's power in an hour, look the same to the roll and to the host until then.
So no wait is long enough, and the only complete rule is to refill no host that has not booted, which is `--reboots`. As the default, that would stop every roll of 63ae1b46's guide whose hook does not reboot.

V42 is the same with a hook that was ended: the far side of its `ssh` runs on. With `--reboots` the boot ends that before the host is refilled.
Without it, to demand a boot would keep such a roll from being resumed (P57). The daemons' sandbox hides other users' processes, and one that lingers may be a server that the hook has started.

Nothing was built for either. `known_late_reboot_test.go` shows both.
