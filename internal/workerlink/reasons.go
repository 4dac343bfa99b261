package workerlink

// InHandshake is the reason of a Declined for a connection that no application has seen yet.
// Anybody can leave a handshake unfinished, so a move does not fail for it.
const InHandshake = "its TLS or WebSocket handshake is not finished"

// Staying is the reason of a Declined for a connection that is in the middle of something, such as a request.
// It may be free a moment later, so that answer alone never gets it evicted.
const Staying = "the application is keeping the connection here for now"
