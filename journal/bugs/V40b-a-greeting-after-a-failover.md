# V40b: a successor's half-open client is never greeted

**Found by:** a tester, a model, on the real programs.

**How it shows:** A gateway froze for 6 s. Clients of a server that speaks first connected to its successor, and lost their last ACKs. When the bucket went back, 15 of 30 hung, and 4 of 30 when the successor was drained. None did in the control.

**The cause:** `handshakes_finish.go` marks such a handshake as doubtful, and then never prompts it. That is a cost of the fix of K19f.

**Open.** No fix has been tried. [A later review](../reviews/limits-and-plain-linux.md) gave it a test.

**A smaller design, not built.** The danger is only a client that the holder has served *and closed* since it could have had a successor, for any other is in its list. So a holder need not remember tuples. One bit in its list could say that no handshake of that bucket has ended there since then, and the successor would lift the doubt from those that no list names.
That needs a reason beside each doubt, which the gate's copy lacks. It would not help a handshake that moves while its bucket is still quiet, and the last faults in this code showed once in 200,000 schedules. So it wants a long run of the simulation before it is trusted.
