# V54b: a small step of the log's clock, undone in a cut, ended a channel at the wrong message

**Found by:** the fix of [V54](V54-a-late-witness-and-an-undone-step.md), by reading.

**Cause.** A step that keeps the stamps in order gives the very log that a true clock would have, had those messages come a little earlier or later. A proxy that is cut off cannot tell.

**Fix** (`steps.go`). Every router reads the log's clock four times a second, and reports the steps that it has seen. The proxy widens its doubt by their sum, and a client whose channel has a message there gets 1011. That serves a NATS of your own too, which a watch inside the embedded log would not.

**Tests.** `TestASmallStepOfTheLogsClockThatIsUndoneIsNoticedToo`, `TestARouterTellsOfAStepThatItsClientMissed`. Both make their readings up, since a test may not set the host's clock.

**Cost.** Four more questions a second from each router, and one from a proxy whose log was slow at an `unsubscribe`.

**What is left.** A step that no router remembers: it was undone within 250 ms, or the router was cut off too, or has restarted since. NATS keeps no other time.
`TestASmallStepThatNoRouterSawIsNoticedToo` is expected to fail.

**Fixed since,** by [one rule for every answer](../decisions/an-answers-place-in-the-log.md).
