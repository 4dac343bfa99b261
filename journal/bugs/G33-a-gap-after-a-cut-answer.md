# G33: a backend gets messages after a gap, if it dies in its answer

**Found by:** a tester, a model, on the real programs.

**How it shows:** A backend writes each reply as it handles each event. Killed in a request and restarted, it handled messages 1, 2, 3, 11, 12 and 13, in three runs. The client got 1011, and nothing was logged as lost. One that replies only at the end handled 1, 2 and 3.

**The cause:** `exchange` in `proxy/internal/hold/socket.go` calls `lose` only if the status is not 200, and an answer that is cut short keeps its 200. By reading, `readOn` is alike.

**Open.** No fix has been tried. One would treat a 200 whose body fails as a call in doubt. It has no test yet.
