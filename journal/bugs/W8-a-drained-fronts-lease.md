# W8: a drained front kept a dead gateway's lease alive

**Found by:** the review of 10ca791.

**How it showed.** A gateway and a front lost the rest of the fleet, and the operator drained that front. The timer declared the gateway dead, and it went on sending.

**Cause.** A front stopped vouching only when it read from the store that it was drained. A death waits for no drained front.

**Fix.** It stops when it withdraws for a drain (`routing.State.Abstains`), which comes before the store has it as drained. If a gateway is dying, the drain also waits out the last lease.

**Test.** `TestAFrontThatIsDrainedWithoutTheStoreKeepsNoLeaseAlive`.

**Cost.** A front's drain takes 3 s longer while a gateway is dying.

**Review.** A front that was drained without the store, lost its daemon and was undrained vouched again, and carried all traffic alone.
