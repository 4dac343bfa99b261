# J9: a client that had half-closed escaped the limits

**Found by:** a tester, a model, on the real programs.

**How it showed:** With `max-connections-per-source: 5` and `idle-timeout: 2s`, one source sent requests, half-closed and read nothing. The edge held about 200 of its connections, ended none, and its metric said 0.

**Cause:** A pair ended once it had read both FINs. The library then kept its sockets for up to an hour, and nothing counted them.

**Fix:** The library tells the edge when a client begins to close, and when it has gone (`internal/worker/last_bytes.go`). The edge counts it meanwhile, and gives the library its idle timeout. That also covers a client that moves here closed, with bytes still to take.

| option | outcome |
|---|---|
| Keep the pair open until all is delivered | Not built. Its leg has ended by then, and a pair that is served with an ended socket cannot move |
| Count every socket that is closing | Built first. A refused TLS client that had moved then kept others out, which `TestALimitRefusesNewClientsAndNoneThatHasMoved` caught |
| **Count those that had a pair, or bring bytes** | Chosen |

A leg has no such limit, since it may hold the only copy of what its client saw acknowledged.

**Tests:** `TestAClientKeepsItsPlaceUntilItHasItsLastBytes` and `TestAClientThatDoesNotTakeItsLastBytesIsIdle`.

**Cost:** A client keeps its place for one round trip after its last FIN. A move starts a closing client's idle time again.
