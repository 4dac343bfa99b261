# G31: a NATS member that lost power got clients closed

**Found by:** a tester of the proxy.

**How it showed.** The cluster had a new leader within 7 s, but a proxy was without the log for up to 22 s, so a client that unsubscribed got 1011. That took at most two rounds.

**Cause.** An election breaks several links in a row. Each new dial had one chance in three of spending its whole 2 s on the silent member.

**Fix** (`silent.go`). An address that has used up a dial's time is left out for a minute, unless all the others refuse.

**Test.** `TestAMemberThatSaysNothingIsNotTheNextToBeDialled`.

**What it gave.** In six rounds of the tester's script, on a very busy host, nobody was closed. Of 36 silences, 32 lasted 7 to 11 s, and the longest 17 s. That is still near the 15 s that a client's change of channels may wait, and the rest was not traced.
