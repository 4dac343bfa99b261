package workerlink

// InHandshake is the reason of a Declined for a connection that no application has seen yet.
// Anybody can leave a handshake unfinished, so a move does not fail for it.
const InHandshake = "its TLS or WebSocket handshake is not finished"
