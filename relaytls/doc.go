// Package relaytls serves TLS on connections that can move. The client sees no
// new handshake, and a move may fall anywhere, even in the middle of a record.
//
//	ln = relaytls.NewListener(ln, config)
//
// The handler does not change: it gets a [relay.Conn], answers
// [relay.ErrMoving] with Handoff, and saves only its own state.
//
// [Client] does the same for a connection to a backend.
//
// # Guarantees
//
//   - The handshake is that of crypto/tls, with SNI, ALPN, client certificates,
//     resumption and the config's hooks. Afterwards this package runs the record
//     layer, for TLS 1.3 and for TLS 1.2 with AES-GCM or ChaCha20-Poly1305.
//   - No nonce is used twice. Handoff waits for a Write in progress and turns
//     later ones away, and a target sends nothing until the move has committed.
//     If the move is aborted, the source goes on from the saved counters.
//   - The keys leave the process only inside the state, which passes through
//     the agents' memory and their mutual TLS. They appear in no error, log line
//     or printed Conn. A KeyLogWriter in the config does get them, as it asks.
//   - A target that cannot read the state declines before the commit.
//   - A handshake finishes where it began, away from Accept. A client that takes
//     longer than the timeout is closed, so it cannot hold up a drain.
//
// # Differences from crypto/tls
//
//   - Older versions and CBC suites are not negotiated, even if the config
//     allows them.
//   - Keying material cannot be exported.
//   - Records are as large as each Write allows; there is no dynamic sizing.
//   - A client that asks for small records (RFC 6066 or RFC 8449) gets its data
//     in those. It is not told so, and the handshake's own are not cut.
//   - A TLS 1.2 session resumes only from a ticket that this package issued. If
//     GetConfigForClient returns a config, that config's own ticket keys are
//     used for TLS 1.2, so return one that lasts or that has had its keys set.
//
// As with any fleet, clients can resume on another host only if all hosts
// share ticket keys: see [crypto/tls.Config.SetSessionTicketKeys]. Moves need
// nothing shared, not even the certificate.
package relaytls
