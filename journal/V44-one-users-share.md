# V44: one service can use up the agent's memory or descriptors (open)

**Found by:** a reading of the threat model of 63ae1b46, which admitted it.

**Cause.** What a worker may report or lend is bounded for each link, and a user may have 512 links.

**No fix was built.** A bound for each user that an honest service never meets is as large as the gateway, which that service usually has to itself.

**Test,** which is expected to fail: `TestWhatOneUserCanMakeItsAgentRememberDoesNotGrowWithItsLinks`.

**Left to try,** says a tester: a reserve for each other user that has a link, in place of a bound.
