# H60: a seal outlived its handshake

**Found by:** a tester of [W31f's fix](W31b-a-supposed-handshake.md), which caused it.

**How it showed.** A source's agent was killed in a drain, and started again. A client had finished its handshake meanwhile, closed, and dialled again from the same port. That took 11 to 20 s, in three runs of four.

**Cause.** A drain seals the tuple of an unfinished handshake to other clients, and lifts that when it finishes. A new agent that found no half-open socket took the handshake for finished, but kept the seal.

**Fix.** It lifts the seal too. The next handshake gets its whole time, as it did.

**Test.** `TestANewAgentLiftsTheSealOfAHandshakeThatItOnlySupposes` fails without it. In four runs of the tester's script, the longest of 38,000 connects took 3.2 s, which includes the agent's absence.

**Cost.** One more write to the gate for each such tuple, when an agent starts.

## H60b (open): with SYN cookies

**Found by:** the tester of that fix. With cookies forced, 1 to 5 of 300 such clients still waited 11 s, in six runs of eight. None was reset, and it was the same before the fix.

By reading, the new agent takes up the gate's notes of cookies from while it was away, and seals their tuples again. It cannot see that those connections have come and gone. `TestAnOldNoteOfACookieSealsNoTuple` is expected to fail.
No fix has been tried. Such a note could count as a guess, but a mistake there would bring back W31f, which resets a client.
