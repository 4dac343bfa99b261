# W61: a resumed roll took one reboot for another

**Found by:** a tester of the operator's tools.

**How it showed.** `roll --reboots` was stopped while a host rebooted, and was run again at once. Its hook waited for that host, asked for a second reboot, and returned.
The roll filled the host and exited 0. The host then went down, and 103 clients were reset. That breaks P55 and P57.

**Cause.** The roll compared the host's boot with the one from before the first hook. So the first reboot counted for the second hook.

**Fix.** After a repeated hook, the roll asks for the boot again. If that is unchanged, the hook ran in it, and any new one will do, as before. Otherwise the first boot that answers may be about to end.
It counts only two minutes after the hook, and a later one at once. The roll's record keeps that doubt, for a roll that is stopped again.

**What lost.** To run the hook a third time, from a known boot. That one too may meet the reboot that the second asked for, and a hook that waits out its own reboot would be run for ever.

**Test.** `TestARepeatedHooksRebootIsNotTakenForTheFirstOnes` fails without the fix.

**Cost.** Up to two minutes for each host whose hook is repeated, and a new field in the roll's record, which older builds ignore.
It is a bound and no proof. A reboot that begins later than that is drained by the package's unit, but a shutdown that keeps its workers up for over two minutes is not.

**The tester of that fix** found it with no repeat. Something else rebooted the host during a paced drain, and the hook reached its next boot; 103 clients were reset. A turn whose first drain failed is now doubted in the same way
(`TestAShutdownInARollsDrainIsNotTakenForTheHooksReboot`).
The next tester had the shutdown begin first, so that the roll's drain joined it and did not fail. A host whose front was withdrawn before its turn is now doubted too (`TestARollDoubtsTheRebootOfAHostThatWasAlreadyGoingDown`).

**W61b.** A reboot that shows in none of these ways, as when it comes just as the hook begins, is still taken for the hook's. The roll then sees exactly what it sees of a hook that waits out its own reboot.
To doubt every hook would add two minutes to each turn of those, and was not built. `TestAnotherRebootJustAsTheHookBeginsIsNotTakenForItsOwn` is expected to fail.

## W61b: proof in place of the timer

[Orders](cause-5-whose-drain.md) closed it under the units, and left two cases: a masked `relay-drain`, of which a variable in the agent's unit knew nothing, and a host with no units that outlasted the two minutes.

A roll now fills a host only on one of three proofs.

| proof | why it is one |
|---|---|
| another boot answered first after the hook | the hook cannot have reached a later one. The turn's record keeps that boot, for a resumed roll |
| its uptime is less than the time since the hook | the same, where the host went down before the roll could ask. No two clocks are compared |
| `relay-drain.service` is active | the hook's reboot will drain it. The daemon looks for the unit's `RuntimeDirectory` each time that it is asked |

With none, it waits `--health-timeout` for a boot, and fails with the host drained. That refuses one use which worked: `--reboots` with a hook that waits out its own reboot, on a host without the unit. The guide never asked for the flag there, and the error says to leave it out.

`systemctl is-active` lost: the daemon's user needs D-Bus for it, which a small host may lack.
`drains-at-shutdown` stays as the operator's word, and a lab gives it, since its hooks reboot a node at once. The two minutes after a repeated hook stay for such hosts, whose word Relay cannot check. Under the unit they only spare clients a move.

That wait used to count against `--health-timeout`, so a short one failed a host for the very reboot that the roll had said it would wait for. The timeout now runs from when the host was last healthy and waited for.
