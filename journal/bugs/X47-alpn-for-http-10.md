# X47: a client of HTTP/1.0 could not reach a backend over TLS

**Found by:** a lead from reading the edge.

**How it showed.** The client offered only `http/1.0`, as `curl -0` does. The edge accepted that and offered it alone to a backend in Go, which refused the handshake.

**Fix.** The edge also offers `http/1.1`, whose servers speak 1.0 too.

**Test.** `TestAClientOfHTTP10ReachesABackendThatNamesOnly11`.
