# Slow handshakes

"A pause or a cut that heals costs no connection" was not true of connections that were still being set up. An unfinished handshake
cannot move, so it stays as a straggler, and anybody can start one. We had bounded that with timers that ran whether or not anybody
was waiting. `test/e2e/dawdler_test.go` has five tests, and each failed before the change:

| | before | now |
|---|---|---|
| 12 s to finish, after a move | reset | served |
| a cut of 12 s from the target, in a drain | reset | served |
| a new client during a flood that has filled the ledger | reset | served |
| one SYN, repeated every millisecond | the drain gave up after 35 s | written off after 10 s, and counted |
| 17 s of silence before TLS, with no drain | closed | served |

## TCP

- *Wait as long as the kernel does.* That is 63 s for a request socket and up to two minutes for a cookie. A public address always has a few
  that will never finish, so no drain would end within 30 s.
- *Move the request socket.* Repair mode cannot make one.
- *Protect it as long as the kernel does, but let a drain wait only 10 s.* Chosen. The owner's `Recall` already comes every second, so the
  holder knows when it is cut off. It then ends nothing, and gives 10 s afresh when the cut heals.

Writing a handshake off now fences its tuple until the owner has heard. Before, the next SYN arrived first and began another 10 s.

Cookies keep their 10 s in every case. The kernel sends them only when its backlog overflows, and nothing shows when one is dead.
Remembering each for two minutes would fill the ledger at 830 SYNs a second in place of 10,000.

A full ledger used to refuse the newest, which left no real client protected during a flood. It now forgets the oldest of the bucket.
A client is then safe if it answers before 100,000 more SYN-ACKs have left, or 4,096 in its bucket less its connections.

## TLS and WebSocket

Each layer had 15 s from its start. Now a handshake has two minutes, and is closed sooner only if it is in the way: once it has declined
moves for 15 s, over all layers, or when it is 15 s old and half of the listener's places are taken. The clock stops while the worker is
paused, or the agent is not asking. TCP's 10 s and these 15 s are within the 35 s after which a drain gives up; before, they came to 40 s.

A worker cannot tell a move from a drain, so both count. Nor does the library have counters, so its warning carries the total.
