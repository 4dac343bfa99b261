// Package relay gives a server TCP connections that can move to another host
// while the client keeps its socket.
//
// Each direction's bytes arrive once and in order, whatever moves when. Bytes
// that were written but not yet sent, or put back with Unread, travel with the
// connection, as does one blob of the application's state. A move that fails
// brings the connection back out of Accept, so there is one path to get right:
//
//	relay.Serve(ln, func(c relay.Conn) {
//		s := restore(c.State()) // nil for a new client
//		for {
//			n, err := c.Read(buf)
//			if errors.Is(err, relay.ErrMoving) {
//				c.Handoff(s.save())
//				return
//			}
//			...
//		}
//	})
//
// That costs a goroutine for each connection. [ServeParked] needs none, and its
// writes never wait, so one loop can send a message to thousands of clients.
//
// A server opts in to moves by calling either, or AcceptConn. One that calls only
// Accept, as net/http does, never sees ErrMoving: its connections stay where
// they are, and a drain names it.
//
// The process needs no privileges. Its gateway's agent does the moving, and
// without an agent the server works as any other, and nothing moves.
package relay

import (
	"context"
	"net"

	"github.com/tidewater/relay/internal/worker"
)

// ErrMoving is returned by a Conn's Read once the connection has been asked to
// move. The application answers by calling Handoff. If it closes the connection
// instead, the drain stops and fails, so that others are not lost the same way.
var ErrMoving = worker.ErrMoving

// A Conn is a connection that can move. Layers such as relaytls wrap one Conn
// in another, each carrying its own state.
//
// Only Read reports a move; one with an empty buffer does so without waiting.
// Write keeps succeeding until Handoff, without blocking, and what the socket
// has no room for travels with the connection. The wait for that backlog counts
// against neither Linger nor a later deadline.
// Socket options travel too, and deadlines do not.
//
// The connections of Listen also implement syscall.Conn, for socket options.
type Conn interface {
	net.Conn

	// Resumed reports whether an application has served this connection
	// before: it has moved here, or is back from a handoff that was aborted.
	Resumed() bool

	// State returns what was passed to Handoff, or nil for a new connection.
	State() []byte

	// Moving returns a channel that is closed when Read starts to return
	// ErrMoving, for handlers that may be busy with something other than Read.
	// To close the connection after receiving from it is to close it on ErrMoving.
	// Do not go by a receive's second result, which is true once.
	Moving() <-chan struct{}

	// Unread puts back bytes that were read but not consumed. The next Read
	// returns them first, here or wherever the connection goes.
	Unread(p []byte)

	// Handoff gives the connection up, with the application's state. It will
	// come out of Accept again: on another host, or here if the move fails.
	// Afterwards this Conn is spent, and Close does nothing. A Write that has
	// begun completes, and any later one fails and writes nothing. It does not keep state.
	// If the listener is closed, Handoff waits for a home as its Close does.
	Handoff(state []byte) error

	// Stay keeps the connection here until release is called, for work whose
	// state cannot be saved. Meanwhile Read does not return ErrMoving. A move
	// that was asked for meanwhile begins at the release. So that a client
	// which does not read cannot put that off, the last 256 KiB of output need not wait for it.
	//
	// To end a connection that is moving, on purpose, call Stay and then Close.
	Stay() (release func())

	// Pin keeps the connection here for good, for a protocol that cannot move.
	// A drain waits for it to end, and gives the reason if it does not.
	// A second after Close, what is left of it may move.
	Pin(reason string)

	// CloseWrite ends the outgoing stream after what has been written.
	CloseWrite() error

	// Park lets the connection be served with no goroutine of its own. Most
	// servers use it through [ServeParked]. Call it once, with no call in progress.
	//
	// From then on nothing waits. Read returns ErrWouldBlock if there is no input.
	// Except on Windows, it has then just asked the kernel.
	// Write sends what the socket has room for and keeps the rest as a backlog,
	// which is sent in the background and travels in a move. It fails, and writes
	// nothing, if the backlog could pass 8 MiB. Write deadlines have no effect.
	//
	// wake is called, never twice at once, when input arrives or ends, when the
	// backlog has been sent, when the read deadline passes, when a move is asked
	// for, after Close, and after Wake. It may block.
	Park(wake func())

	// Wake has a parked connection's wake function called soon.
	Wake()

	// Backlog returns how many bytes have been written beyond the socket's buffer.
	Backlog() int
}

// A Listener accepts connections that are new, moved here, or back from an
// aborted handoff, all in the same way.
//
// Its connections move only if the application has opted in, by calling
// AcceptConn or CheckState before any Accept. So a Listener that wraps another
// should pass Accept on as Accept.
//
// After Close, the connections that are being served stay until they end, and a
// drain waits for them: Retire is what moves them. The others need a home: clients that were
// never accepted, unfinished handshakes, and moves that are undecided. Close returns, and Accept
// fails, only when each has gone to another worker or come out of Accept. The process may then exit.
// So go on calling Accept until it fails, in another goroutine than Close.
//
// Both also wait for the rest of any Write that returned early, because it was parked or because of a move, as that
// Write would have: until its client has taken nothing for as long as its deadline allowed, or for 15 minutes.
// Once either has returned, a connection's own Close waits like that for what has been written since.
//
// These waits have no other bound: a server that needs one calls Retire instead.
// Close does not wait for those that no other worker could take, as on a host with no agent.
type Listener interface {
	net.Listener

	// AcceptConn is Accept for an application that answers ErrMoving.
	AcceptConn() (Conn, error)

	// CheckState sets a function that vets the state of each resumed
	// connection before its move here commits. An error or a panic leaves that
	// connection on its source. Call it before the first Accept. With none, a Close before the
	// first Read or Write of a resumed connection fails its move, unless Stay has been called.
	CheckState(check func(state []byte) error)

	// Draining returns a channel that is closed when a drain has moved what it can, and
	// is waiting for connections of this host to end or to be released. New clients go
	// elsewhere by then, so a server may ask those that cannot move to reconnect, as
	// with HTTP/2's GOAWAY. Retire closes it in the same way. Call it again for the next time,
	// which may be a second later.
	Draining() <-chan struct{}

	// Retire stops accepting new clients, and has the agent hand every
	// connection to the other workers on this host, or to other gateways if it has none. Keep calling Accept
	// meanwhile, for those that come back. Once the last has gone or ended,
	// Retire returns, the listener is closed, and the process may exit. It begins with one connection, and
	// speeds up as they are served. It fails if another worker ended one, or never said that it serves it.
	Retire(ctx context.Context) error
}
