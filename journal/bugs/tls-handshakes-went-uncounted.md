# A drain ended TLS handshakes and did not count them

**Found by** a model that stopped five clients in each of TCP's, TLS's and a WebSocket's handshakes. A drain with a limit ended ten, and reported 6, 7 or 8 in `handshakes`. The worker's log had all ten.

**Cause.** The handshake's context woke two things at once: the layer, which tells the agent and then closes the connection, and `crypto/tls`, which closes it by itself. A closed connection tells the agent nothing.
The fleet test stalls its client after TLS, so it never met that.

**Fix.** The protocol has a context of its own, which ends only once the agent has been told.

**Test.** `TestADrainCountsAHandshakeBeforeItsProtocolHearsOfTheEnd`.

The rest of [the rule](../../docs/reference/promises.md#unfinished-handshakes) held. With no limit, all fifteen finished after 100 s. With `--deadline 30s` they could finish after 22 s, and were given up by 26 s, as with `--within 30s`.
With `--evict` alone that took 16 s. TCP's followed their buckets each time.
