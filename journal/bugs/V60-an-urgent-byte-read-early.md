# V60: an urgent byte that was read early was offered again

**Found by:** a reading of the documents of 63ae1b46, which admitted it.

**Cause.** Linux offers an urgent byte though it came out of order. A move leaves such data behind, the client repeats it, and the new socket offers it too.

**Fix** (`bpf/handoff/urgent.h`, `repair/urgent_early.go`). The gate notes each socket's furthest urgent byte. If that lies beyond a hole and has been read, the socket does not move until the hole is filled.

No call tells a mark that was read from one that the kernel never took, and a client could have used that to hold up any drain. So the dump first repeats the mark to the socket, with no data.
A kernel that had it takes no notice. Any other begins to wait for the byte, and that socket may move.

**Tests.** `TestAnUrgentByteThatWasReadEarlyIsNotOfferedAgain`, `TestAnUrgentSegmentThatTheKernelDroppedHoldsUpNoMove`, `TestTheGateNotesWhereAnUrgentByteWas`.

**Cost.** One lookup in the dump of a socket that has ever had data out of order. A client of a server that reads urgent bytes can stay, by never filling its hole.

**The fix lost a byte,** a tester found. A segment that was damaged so that it had a mark was noted, and the dump repeated that mark with a good checksum. After an abort the kernel took a byte out of the stream.
The gate now checks the checksum of a segment before it notes its mark.

**Open (V60b):** the client that never fills its hole. `TestAClientThatNeverSendsTheDataBeforeAnUrgentByteMoves` is expected to fail.
