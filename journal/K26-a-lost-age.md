# K26: a tuple goes to the older socket (partly open)

**Cause.** Later handshakes overwrote the gate's note of a socket's age, and a flood overwrote them all in seconds. With an age unknown, the successor's socket wins.

**Fix.** The agent copies the note to a second table once a worker has the connection. No unfinished handshake writes there.

**Tests.** `TestAFloodOverwritesNoConnectionsBirth`, `TestABirthIsKeptOnceItsConnectionIsAccepted`.

**Cost.** A pinned map of 2 MiB.

**Still open.** An age is lost if a flood overflows the gate's notes while no agent runs, or if a later connection takes its word, which each does with a chance of 1 in 262,144.
`TestTheNewerSocketHasTheTupleThoughAFloodOverwroteTheOthersAge` shows what the core then does, and is expected to fail.

**Not taken.** When a socket last accepted a segment would order the two as well as their ages. But the kernel takes the socket's lock to say so, and a worker that keeps that lock
([S7](S7-lingering-close.md)) could then stop an agent from starting. An age in the socket's own eBPF storage, which `sock_diag` can read without the lock, has not been tried.

**Review.** Both tests fail without the second table.
