# W29 and W30: two schedules in a fresh million

**Found by:** the simulation.

Seeds 41,000,001 to 42,000,000 ran once, at 1fc1a96, and two failed. Both were faults of the core, and both seeds pass with the fixes.

## W29: a forged SYN ends a TIME_WAIT

**How it showed.** Seed 41586912 reset a connection though nothing had died. Its gateway was unheard, and a forged SYN left a half-open socket on the successor, where it stayed as a
straggler when the bucket moved on. The real connection closed, and its last ACK was lost. When its gateway returned and listed the TIME_WAIT, the owner had that destroyed. The client's repeated FIN then drew a reset.

**Cause.** `winner` let any straggler beat a listed TIME_WAIT, though an owner does not know whether a straggler ever finished its handshake.

**Fix.** That shortcut is gone. The owner waits for the straggler to arrive or end, as it does when the holder's socket is open.

**Test.** `TestAStragglerThatMayBeHalfOpenDoesNotEndAHoldersTimeWait`.

**Cost.** Such a bucket stays quiet, and its holder's other stragglers stay where they are, until that straggler arrives or ends. The TIME_WAIT's two minutes bound that. Their clients are served meanwhile.

## W30: a bucket with no claim that a front can steer by

**How it showed.** Seed 41664066 drained gw3 while a front still sent it a bucket. gw3 had given that to gw2, which rebooted. The front missed gw2's claim, and caught up just after the store had forgotten it.

**Cause.** A dead gateway's holdings were deleted once a successor had *inherited* its buckets. Fronts ignore an inherited claim, so the store had none for them. The front kept its old entry, and passed gw3's barrier.

**Fix.** The holdings stay until the successor's claims are real ones. A successor that finds its own still pending reads another census, so that somebody deletes them.

**Test.** `TestADeadOwnersClaimStaysUntilFrontsCanSteerByItsSuccessors`, which fails without either half.

**Cost.** Now and then one more census for each successor.
