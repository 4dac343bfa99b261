# T8: a test's close waited for another test's child

**Found by:** a run of the tests; whose is not recorded.

**How it showed.** `TestACopyForAnEndedStragglersTupleDrawsNoReset` twice waited in vain for a reset, in runs of the whole suite. Alone, it passed 72 times of 72.

**Cause, inferred.** The test closes a socket behind the fence, and then opens the fence. Tests beside it start `ip`, and a child has every descriptor until it execs.
The socket then closes too late, and its reset reaches the client. A copy of the descriptor, held for 20 ms, gives the same failure.

**Fix.** The test waits until the gate has fenced that reset. It then passes with the copy. Its assertions are unchanged.
