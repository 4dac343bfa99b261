# J3b: `--evict` gave up what a server on an open port had yet to read

**Found by:** the author of [J3's fix](J3-evicting-an-ended-stream.md), a model, by reading. **A small part is open.**

**How it showed.** A client sent two bytes, had them acknowledged, and ended its stream. Its server, which does not use Relay, had read one. `drain --evict` exited 0, so a power-off would have lost the other.

**Cause.** There were two ways to it.

| the socket | what the eviction did |
|---|---|
| has the client's FIN | It reset that like any other, though the client may have left |
| has both FINs, or a reset, so the kernel no longer lists it | It dropped [the gate's note](L35d-open-ports-sockets.md) after 3 s. That was meant for notes that have outlived their sockets, but it took all |

**Wrong guess.** J3 said that nothing shows what such a server has read. For the first kind, `sock_diag` does.

**Fix.** The first kind is spared while it has more to read than the FIN. That covers a worker's pinned connection too. A pair of the edge keeps its own rule.
Of the second kind, only the notes that may be stale are given up (`agent/linux/unclosed.go`). A running agent hears of every socket that is freed, unless the kernel says that it has missed some.
So the doubt is confined to notes from before its start, less those whose sockets it then found connected.

| option | why not |
|---|---|
| Give up no note | One that is stale would fail every drain until a reboot |
| Spare only a socket that had a FIN, and not one that was reset | The gate would have to find the socket of each FIN. And a client that closes with an answer unread sends a reset, though it too believes that it was heard |

**Test.** `TestAnEvictionSparesWhatAServerOnAnOpenPortHasYetToReadOfAnEndedStream`. It fails with either half of the fix taken out.

**Cost.** A server that keeps a socket whose connection has ended now fails a drain with `--evict` too, even if it has read everything. To stop that server ends it.

**Open.** A socket that had ended before the agent last started, and that its server still keeps, looks like one that was freed meanwhile. `--evict` gives that up, and counts it.
The kernel shows it only through [an iterator that the test host refuses, or a privilege to read any process](../reviews/what-cannot-be-fixed.md). `TestAnOpenPortsSocketsAreFollowedWhileNoAgentRuns` ends with that expected failure.
