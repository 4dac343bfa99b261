# V15: a roll refilled a host that was about to reboot

**Found by:** a reading of the guide, which admitted it. A tester then reproduced it.

**How it showed.** With no `--reboots`, a hook returned as `shutdown -r +0` does. A second later the roll undrained the host and refilled it. It went down 5 s after that, with its clients. That breaks P55.

**Cause.** To say nothing meant that the hook does not reboot.

**Fix.** A daemon reports a shutdown that systemd has scheduled, and such a host is not healthy, just as one whose shutdown has begun. And a roll that is told neither `--reboots` nor `--reboots=false` leaves each host empty for 15 s, by when a reboot is one or the other.

**What lost.** To refuse a roll that does not say would need no timer, but breaks every script whose hook does not reboot. So a reboot that something other than systemd delays by over 15 s still needs `--reboots`. Without it, only `relay-drain.service` saves those clients.

**Tests.** `TestARollWatchesForARebootUnlessItIsToldWhetherOneComes` and `TestAHostWhoseShutdownIsScheduledStaysDrained`.

**Cost.** 15 s for each host, in a roll that does not say.

**Still open.** A hook is any command. One that does nothing, and one that has some other machine cut the host's power in an hour, look the same to the roll and to the host until then.
So no wait is long enough. These were weighed again after 0.2.0:

| rule | verdict |
|---|---|
| Refuse every roll that says neither | It closes V15. But 0.2.0 documents such a roll, and it would fail for everybody, though with `relay-drain.service` a late reboot costs no client |
| Undrain a host that has not booted, but do not refill it | The next host's drain fills it, so this helps only a roll of one host |
| Refuse only to refill a host that has not booted, and that no shutdown drains | Chosen. The package's hosts roll as before, and the others are told which flag to add |

**Wrong guess.** We first dropped the last rule, believing that it would stop every roll in the lab, which has no systemd. A trial by hand showed that the lab's daemons claim to be drained at shutdown.

**Test.** `TestARollMustBeToldOfRebootsToRefillAHostThatNoShutdownDrains`.

**What remains** is a late reboot that skips the shutdown of a host that has the unit: a power cycle, or `reboot -f`. The lab's `kill` is one. `known_late_reboot_test.go` shows it.

**No default is both safe and compatible.** A roll that says nothing, and whose host has not booted, must either refill that host or not. The first is this bug. The second stops every roll of 0.2.0 whose hook does not reboot, which its guide allows.
To ask at a terminal would stop the scripts that are started from one. So V15 stays open until a release may break that use; the change is then to make `checkNoRebootIsDue` ignore the unit.

That change was [built](../patches/V15-always-demanding-the-flag.patch), and does close V15: its test no longer shows it. But a tester's script that rolls with a hook that does not reboot, as the guide allows, then failed.
Every such roll would stop at its first host, to spare those whose hook both cuts the power later and leaves out the flag that the guide asks for. It was not kept.

## V42: the far side of a hook that was ended

A roll that is killed, or whose hook times out, cannot end the far side of its `ssh`. The resumed roll ran the hook again, which may have found nothing to do, and refilled the host before the first one rebooted it.

**Fix.** Here the roll knows that it does not know. Before a hook starts, the turn records the host's boot, and forgets it only when the hook ends by itself. A timeout, a signal and `ssh`'s status 255 do not count.
If the host is still in that boot, and the operator has said nothing of reboots, it stays drained and the roll fails with the remedy.

**What lost.** To demand a boot would keep a roll whose hook never reboots from being resumed (P57). To look for the far side fails since the daemons' sandbox hides other users' processes, and one that lingers may be a server that the hook has started.

**Test.** `TestAResumedRollLeavesAHostEmptyForTheFarSideOfAHookThatWasEnded`.

**Limit.** A store that loses the roll's record while no roll runs loses this with it.
