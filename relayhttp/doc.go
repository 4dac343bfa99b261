// Package relayhttp serves an ordinary [net/http.Server] on connections that can
// move. Its router, middleware and handlers stay as they are:
//
//	ln, err := relay.Listen("tcp", ":443")
//	ln = relaytls.NewListener(ln, tlsConfig) // leave this out for plain HTTP
//	err = relayhttp.Serve(server, ln)
//
// # What moves
//
//   - An HTTP/1 connection moves between requests. Pipelined requests go with it,
//     and so does one whose headers have only partly arrived. No request is served twice.
//   - A request that has begun finishes where it began, and a move waits for it. A
//     handler that may take long, such as a long poll, should watch [Draining]. The
//     server's ReadTimeout and WriteTimeout bound how long a client can make it last.
//   - A Server-Sent Events stream moves in the middle, if its handler is [Resumable].
//   - A WebSocket moves, if it was made by a relayws.Upgrader.
//
// # What does not
//
// HTTP/2, and any other connection that a handler hijacks, work and stay where they
// are. A drain waits for them to end, and fails and names them if they do not. [WithGoAway]
// asks HTTP/2 clients to reconnect. To keep every client movable, do not offer "h2" in ALPN.
//
// To the server's hooks and timeouts, a connection that moves is closed on one host and new on the next.
// But one that was idle has IdleTimeout for its next request.
package relayhttp
