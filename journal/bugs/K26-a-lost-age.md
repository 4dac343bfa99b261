# K26: a tuple went to the older socket

**Found by:** not recorded; the review of 10ca791 listed it from the record.

**Cause.** A socket's age was kept in tables, by its hash. Later handshakes overwrote it, a flood did so in seconds, and only an agent wrote there. With an age unknown, the successor's socket wins.

**First fix.** The agent copies the note to a second table once a worker has the connection. That left a flood while no agent ran, and a clash of hashes.

**Fix** (`bpf/births.h`). The gate leaves the time in the socket's own eBPF storage as its handshake finishes, and an agent does so for a socket that it restores. A program that the agent runs reads it back
by the flow, with no descriptor and no lock. The tables remain for handshakes, TIME_WAITs, and sockets from before the upgrade.

**Tests.** `TestASocketKnowsItsBirthWhateverTheTablesSay` fails without it. It replaces `TestTheNewerSocketHasTheTupleThoughAFloodOverwroteTheOthersAge`, which gave the core no age
and asked for the right answer all the same. For the tables: `TestAFloodOverwritesNoConnectionsBirth`, `TestABirthIsKeptOnceItsConnectionIsAccepted`.

**Cost.** One clone of each handshake's last ACK, which a capture on the link shows, and of each ACK that has no connection. A small allocation for each socket.
An agent that starts takes 4 µs longer for each socket, which is a quarter of a second for 60,000. The second table is 2 MiB.
The storage makes every socket look as if it might have MD5 keys, which [slows a drain](../measurements/cost-of-the-fixes.md#k26-made-every-socket-look-as-if-it-had-keys).

**What is left.** The socket gets no time if the kernel drops that clone or has no memory, or with Fast Open. It then depends on the tables, as before.

**Not taken.** When a socket last accepted a segment would order the two as well as their ages. But the kernel takes the socket's lock to say so, and a worker that keeps that lock
([S7](S7-lingering-close.md)) could then stop an agent from starting. Noting the time at a socket's first packet would need no clone, but a silent socket's first may be its successor's client's.

**A clash of marks.** The gate's clone had the same mark as a front's [copy to a last owner](H2-a-target-that-dies.md). So on a host that was both, the front dropped it: no socket got its time,
and the agent was not told of a late handshake (S15b). The front's has changed. Tests: `TestASocketKnowsItsBirthOnAHostThatIsAFrontToo`, `TestNoTwoMarksAreTheSame`.

**Review.** The gate's suite passes on Linux 6.1. With 200 clients, agents were upgraded from the build before this one, rolled back and upgraded again on the same pins, with drains both ways between the builds.
By reading: only a connected socket gets storage, so a SYN flood allocates none. The old test's case, a socket with no age, still goes to the owner; it now takes one of the cases above to get there.
