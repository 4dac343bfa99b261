# L17: the Python worker reset a client that was still receiving

**Found by:** a tester of the library.

**How it showed.** Clients closed their own half while they were owed about 1 MB, on a path that had slowed to 100 kbit/s. Four of six were reset after a minute or more, though they had been taking bytes all along. That breaks P81, and rule 9 of the worker protocol.

**Cause.** The example counted its own `send` as progress, but not a client's acknowledgement of what the kernel had queued. It also counted a suspension against the client.

**Fix.** Any change in `TIOCOUTQ` is progress, as in the Go library, and the minute begins again at `Resume`. Rule 9 now says how to measure it, since other workers are copied from this one.

**Test.** `TestAClosingConnectionLastsWhileItsClientTakesBytes` moves the worker's clock. Without the fix it fails for both causes. It also shows that a client which takes nothing is still given up.

**Cost.** One more system call for each closing connection, ten times a second.
