# K24: a move shrank a small buffer's window

**Found by:** K24: `TestTwins` (seed 15636); the review of 10ca791 listed it from the record. K24b: a reviewer of the fix.

**How it showed.** With a receive buffer of 4 KiB, one segment of 117 bytes after a move cut the window's limit to a quarter. See [urgent-byte.md](../decisions/urgent-byte.md).

**Cause.** Linux judges how much a buffer holds from the overhead of any segment that is as large as it expects. `connect` takes that guess from the receive window, which is zero
in a new socket, and so guessed 88 bytes. An accepted socket starts with 536.

**Fix.** A restore sets a window before it connects. The guess is then that of any new connection, and no segment has to be forged.

**Test.** `TestAMoveLeavesASmallBufferItsWindow`. `TestTwins -seed 15636 -seeds 1` took 13 s, and takes 0.04.

**Cost.** One more call for each socket.

**Review, by running.** With buffers of 2 to 16 KiB, both families, with and without scaling, and after one move or three, segments of 1 and 117 bytes did no such harm.
Segments of 600 bytes do cut the limit to 43% of a twin's that has seen larger ones, since Linux never guesses more than 536. One of 1,400 bytes restored it.

**Still open (K24b).** `TestAMoveLeavesASmallBufferItsWindowAfterASegmentOfMiddlingSize` is expected to fail. Only data that arrives teaches a socket a larger size.

**Tried and failed.** A restore of a buffer of up to 32 KiB began one segment early, forged a full one, left repair mode to read it out, and went on as before. That test then passed, and so did 150 seeds of `TestTwins`.
But it only moved the fault. A socket that has seen a full segment learns nothing from smaller ones, so a client that never sends a full one got the wrong limit instead. With a buffer of 4 KiB, in bytes:

| segment before the move, and after | a twin that stayed | moved, as now | moved, with the forged segment |
|---|---:|---:|---:|
| 1,400, then 600 | 4,960 | 2,112 | 4,960 |
| 1,000, then 600 | 3,552 | 2,112 | 3,552 |
| 600, then 1,000 | 3,552 | 3,552 | 2,112 |
| 300, then 600 | 2,112 | 2,112 | 2,896 |

What is left is to carry the size in the snapshot, and forge exactly that. It would still put bytes that no client sent into a receive queue, and take the socket out of repair mode, in a freeze.
A slip there corrupts a stream, and this bug loses nothing.

**Still open (K24c).** Over 80 ms, twelve clients with `SO_RCVBUF` at 2,048 and no timestamps each got 108 to 110 kB in 12 s, and 27 to 29 kB if they moved. With timestamps a move cost nothing. That was `4c1246d1`, and the build with births was as slow.
`ss` showed a window of 730, a segment size of 730, and nothing in flight. The likely cause, which has not been confirmed, is that a repaired socket's header length counts timestamps that were never agreed. Linux adds those 12 bytes back after it has bounded a segment by half the largest window.
