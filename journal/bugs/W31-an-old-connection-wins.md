# W31: an old connection won its tuple

**Found by:** the simulation.

**How it showed.** A run of a million fresh schedules, from seed 91300001 at 5b902e0, stopped at seed 92018199: "only a death costs a connection".

gw1 answered a SYN with a cookie, and was frozen. The client gave up, and connected again from the same port, to the successor. gw1 woke to a stale SYN of that second
connection, which it answered, and then to the first one's ACK, which opened a socket. It listed that socket as the newer, so the owner destroyed the live one.

**Cause.** A socket was dated by its tuple's latest SYN-ACK. But an earlier cookie can open it, and a request socket's SYN-ACK can be repeated long after its client has gone. W29f's seal had no part in it.

**Fix.** One rule: a connection is dated by the *first* SYN-ACK that bore the number which its client acknowledged. Its SYN came before that moment and its ACK after,
so it was the client's connection just then, whatever the network delayed or repeated. Two such dates always give the right order.
The gate notes that time by flow and sequence number (`bpf/births.h`), and leaves it in the socket. The core asks for it whenever a connection opens.
That replaces three special cases in which it asked: a lost note, a cookie from the last agent's time, and a latecomer.

**Tests.** `TestASocketIsDatedByTheCookieThatOpenedIt` on a real kernel, and `TestASocketIsDatedByTheHandshakeThatOpenedItAndNotByTheLatest` in the core. Each fails without its half.
They replace a test that replayed the seed, which passes now. The simulation's gate had no model of a socket's own date ([K26](K26-a-lost-age.md)), and has one now.

**Cost.** A pinned map of 1 MiB. The agent asks the gate once for each connection that a worker reports, which K26 measured at 4 µs.

**What is left.** The table has 65,536 places. If later handshakes take a SYN-ACK's place before its ACK comes, the socket is dated by its last SYN or by that ACK, and so may be too young (X19).

**Not taken.**

| option | why not |
|---|---|
| date it by the tuple's first unfinished handshake | a lost cookie would then make the tuple's next connection too old, which takes no reordering at all |
| let the owner's socket win if it has heard from its client lately | an idle client proves nothing, and a late segment proves the wrong thing |

**Review.** With either half undone, its test fails. `TestASocketIsDatedByItsFirstSYNACKAcrossARestart` adds a request socket, a repeated SYN-ACK, IPv6, and a gate that is opened again in between.
By reading: a place that is overwritten, or a handshake from before an upgrade, gets the date that it would have had before the fix, or that of a repeated SYN-ACK.
The rule assumes that a tuple's connections have different numbers. A client that reuses its port *and* its first sequence number within a minute gets the same cookie, and so the earlier date.
