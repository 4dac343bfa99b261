# K26: a tuple goes to the older socket

**Open.** No fix has been tried.

**Cause.** Later handshakes overwrite the gate's note of a socket's age. With an age unknown, the successor's socket wins.

**Test.** `TestTheNewerSocketHasTheTupleThoughAFloodOverwroteTheOthersAge`, which is expected to fail.
In the core, an owner that recovers with no age beats a socket that is a second old.

**The fix to try.** Keep the age in the socket's own eBPF storage, which nothing overwrites. Or, with an age unknown, prefer the socket that last accepted a segment.
