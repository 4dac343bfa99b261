# V15: a roll refilled a host that was about to reboot

**Found by:** a reading of the guide, which admitted it. A tester then reproduced it.

**How it showed.** With no `--reboots`, a hook returned as `shutdown -r +0` does. A second later the roll undrained the host and refilled it. It went down 5 s after that, with its clients. That breaks P55.

**Cause.** To say nothing meant that the hook does not reboot.

**Fix.** A daemon reports a shutdown that systemd has scheduled, and such a host is not healthy, just as one whose shutdown has begun. And a roll that is told neither `--reboots` nor `--reboots=false` leaves each host empty for 15 s, by when a reboot is one or the other.

**What lost.** To refuse a roll that does not say would need no timer, but breaks every script whose hook does not reboot. So a reboot that something other than systemd delays by over 15 s still needs `--reboots`. Without it, only `relay-drain.service` saves those clients.

**Tests.** `TestARollWatchesForARebootUnlessItIsToldWhetherOneComes` and `TestAHostWhoseShutdownIsScheduledStaysDrained`.

**Cost.** 15 s for each host, in a roll that does not say.
