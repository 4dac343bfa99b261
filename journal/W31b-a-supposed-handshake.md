# W31b: a handshake that a restart only supposed used up a real one's time

**How it showed.** Flood 210210073, which fails on earlier code too. A drain gave up a SYN cookie 0.7 s after its client's first SYN-ACK, and that client was reset.

**Cause.** A new agent supposes that a straggler with no socket is a cookie, and waits 10 s for it. This one's connection had ended. In a drain, a tuple's unfinished handshakes share one allowance,
so the next client on that port got only what was left. It needs no flood.

**Fix.** A supposed handshake does not count as the tuple's first. One that has a half-open socket does.

**Test.** `TestAHandshakeThatARestartOnlySupposesTakesNoTimeFromTheNext` fails without it. The seed passes, with the same schedule up to that moment.

**Cost.** A SYN for such a tuple, within 10 s of an agent's restart, can hold a drain up for 10 s more, once.
