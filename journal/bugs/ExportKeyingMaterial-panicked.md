# ExportKeyingMaterial panicked under relayhttp

**Found by:** a tester of the library, as a lead.

**How it showed.** `r.TLS.ExportKeyingMaterial` panicked. `CurveID` and `TLSUnique` were missing too, and a server's hooks had no `SyscallConn`. That breaks P155.

**Cause.** We built the `tls.ConnectionState` ourselves, and only `crypto/tls` can set its exporter.

**Fix.** A connection keeps the state of its handshake, less the certificates. The exporter's secret cannot be read, and is not in Go's key log, so after a move the call returns an error.

**Tests.** `TestARequestsTLSIsThatOfItsHandshake`, `TestAHookCanReachTheSocket`. `TestAClientGetsWhatNetHTTPWouldGiveIt` then compared 34 dialogues with `net/http`, with and without a move, and found no other difference.

**Cost.** A few hundred bytes for each TLS connection until it moves. The error is one of Go's own, and wrongly blames renegotiation.
