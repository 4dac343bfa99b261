# K19d: a repeated SYN-ACK after two failovers (open)

**Found by:** the tester of [K19c's fix](chaos-2774997.md), which caused it.

**How it showed.** In a lab of three gateways, gw1 answers some SYNs, the SYN-ACKs are lost, and it freezes. Those clients connect to gw2. Then gw2 freezes too, and gw3 succeeds it.
gw1 thaws and is drained. It sends its old SYN-ACK nine times to clients that are established on gw2, which breaks P2. Each answered with an ACK and carried on. None was reset or lost a byte.

**Cause.** The repeat goes round, and the owner passes it back if it forwards that tuple to the asker (`is_askers`, in `bpf/detour.h`). But gw3 has never seen the tuple.
It gave it to the first holder that listed it (`winner`, in `contest.go`), while gw2 had yet to answer.

**The attempt.** The owner's gate passed no repeat back while its bucket was quiet for a holder other than the asker. That took two lines, and the repeats stopped.
But only gw2 can tell these clients from those whose last ACK was lost, and who need the repeat. So K19c came back whenever gw2 stayed away for the drain's 10 s.

Each row is one run with 100 clients, of which 20 had lost their last ACK.

| gw2 thaws | build | got a second gateway's SYN-ACK | were reset |
|---|---|---:|---:|
| 6 s into the drain | as it is | 17 | 0 |
| | the attempt | 0 | 0, and 7 were woken 5 to 7 s later |
| after the drain | as it is | 11 | 0 |
| | the attempt | 0 | 9 |

A reset is worse than a segment that the client ignores, so the attempt was undone. K19c's fix stays too: without it, the tester saw all 20 reset.

**Not built.** The drain could also keep such a handshake until the owner has heard from every holder. The holder is not told of that, so it needs a change to the protocol.
And one gateway's drain would then wait for another to return or be declared dead.

**Test.** `TestNoRepeatLeavesWhileAnotherHolderMayHaveItsClient`, on the gate, is expected to fail. With the attempt it did not show the bug. A fix must also reset nobody in the table's last case.
