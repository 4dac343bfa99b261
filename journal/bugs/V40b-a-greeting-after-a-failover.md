# V40b: a successor's half-open client is never greeted

**Found by:** a tester, a model, on the real programs.

**How it shows:** A gateway froze for 6 s. Clients of a server that speaks first connected to its successor, and lost their last ACKs. When the bucket went back, 15 of 30 hung, and 4 of 30 when the successor was drained. None did in the control.

**The cause:** `handshakes_finish.go` marks such a handshake as doubtful, and then never prompts it. That is a cost of the fix of K19f.

**Open.** No fix has been tried. [A later review](../reviews/limits-and-plain-linux.md) gave it a test.
