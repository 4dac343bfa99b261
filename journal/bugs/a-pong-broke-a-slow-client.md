# A pong's timeout broke a slow client's connection

**Found by:** reading every timer of `relayws`.

**How it showed.** The application had once set a write deadline. A client with a full window pinged, and took over 10 s to make room. Every later write then failed.

**Cause.** A pong that is sent between the application's writes had 10 s, and a write that times out is final.

**Fix.** That timer is gone. Such a pong has no deadline until a write waits behind it, and then has the write's.

**Tests.** `relayws/pong_test.go`.

**Cost.** A `Handoff` that no move has asked for waits for that pong, as it already did with no deadline set.
