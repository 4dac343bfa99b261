# W63: a move met a new agent, and moved nothing

**Found by:** a tester of the core.

**How it showed.** `move --count 100` was typed while its source's agent restarted. In 4 runs of 13 it exited 0 with `moved: 0, remaining: 0`, though the gateway had 300. That breaks P37 and P44.

**Cause.** A new agent takes commands before its workers have linked to it, and until then it counts none of their connections. So the move found that there were no more.

**Fix.** A move first waits up to 5 s for workers that are alive and have no link. After that it moves what it can count. If that is too few it goes on waiting, and then fails and names those workers.

**Test.** `TestAMoveWaitsForTheWorkersOfANewAgent` fails without it.

**Cost.** Each round of a move lists the host's Unix sockets once. While a stopped worker has no link, a move begins 5 s late, and takes more connections than it counts.
