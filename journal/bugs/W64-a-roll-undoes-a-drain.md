# W64: a roll undid an operator's drain

**Found by:** a tester of the operator's tools.

**How it showed.** An operator drained a gateway while a roll had it out, and was told that it could be powered off. Two seconds later the roll had undrained and filled it. Powering it off reset 103 clients. That breaks P35 and P41.

**Cause.** A drain did not look at the roll's record, and a roll ends each turn with an undrain.

**Fix.** A drain that begins beside a roll looks at the record when it has finished. It exits 1 if it is that host's turn, or if the host is serving again.

**What lost.** The roll could leave such a host drained. But a hook may run `relay drain` too, and that roll would then empty the fleet down to its reserve.

**Test.** `TestADrainDoesNotCallAHostSafeThatARollWillPutBack` fails without it.

**Cost.** One more read of the store for each drain. A hook that runs `relay drain` for its own host fails, unless `$RELAY_HOST` reaches it.
If a roll has stopped in a host's turn, that host's drain exits 1 until the roll is resumed or abandoned.

**The tester of that fix** began the roll just after the drain, while the host's front was being withdrawn, and 101 clients were reset. Every drain now looks when it has finished, for a second at most if it saw no roll before (`TestNorIfTheRollBeginsDuringThatDrain`).
That tester also drained a host whose hook had failed, and the resumed roll filled it. So a roll that has stopped counts too (`TestNorIfAStoppedRollHasItOut`).
