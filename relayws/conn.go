package relayws

import (
	"fmt"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/internal/layer"
)

type inner = relay.Conn

// A Conn is the server's end of a WebSocket. It offers messages, and is also a
// [relay.Conn] whose stream is their payloads, so that one handler can serve
// TCP, TLS and WebSocket. Its methods may be called concurrently.
type Conn struct {
	inner
	config  *Config
	facts   facts
	resumed bool
	upper   []byte // the application's state, if resumed
	guard   layer.Guard

	// Guarded by guard.Reading.
	input    layer.Input // frames not yet parsed
	incoming incoming
	readErr  error

	// Guarded by guard.Writing.
	closeSent bool
	violated  bool // it was sent since the client broke the protocol
	writeErr  error

	control control
}

// facts are what the upgrade settled.
type facts struct {
	requestURI, subprotocol, user string
	deflate                       bool
}

// RequestURI returns the path and query that the client asked for. They travel with the
// connection, so an upgrade gets 414 if they are over a quarter of the limit on state.
func (c *Conn) RequestURI() string { return c.facts.requestURI }

// Subprotocol returns the one of [Config.Subprotocols] that was agreed, if any.
func (c *Conn) Subprotocol() string { return c.facts.subprotocol }

// User returns what [Config.Authorize] did.
func (c *Conn) User() string { return c.facts.user }

// NetConn returns the connection underneath, for instance to ask a
// relaytls.Conn about its handshake. Do not read, write or hand it off.
func (c *Conn) NetConn() relay.Conn { return c.inner }

var _ layer.Upper = (*Conn)(nil)

// Resumed reports whether an application has served this WebSocket before.
// It is false after an upgrade, even if the connection had moved as one of HTTP.
func (c *Conn) Resumed() bool { return c.resumed }

// State returns what was passed to Handoff, or nil for a new connection.
func (c *Conn) State() []byte { return c.upper }

// Handoff gives the connection up, with the application's state wrapped in
// whatever has arrived and not been read. It waits for a write in progress;
// any later one fails without sending anything.
//
// A failure travels too: after a write has failed or timed out, every later one
// fails wherever the connection goes, and its messages can still be read. Only if
// a read has failed, and there is no state and nothing unread, does Handoff close
// the connection and say why.
func (c *Conn) Handoff(state []byte) error {
	return c.guard.Handoff(c.inner, func() ([]byte, error) {
		c.sendPongsPatiently() // they travel like any other bytes written
		if c.readErr != nil && !c.incoming.hasReady && len(state) == 0 {
			return nil, fmt.Errorf("relayws: a broken connection has nothing to move: %w", c.readErr)
		}
		c.inner.Unread(c.input.Bytes())
		return c.save().wrap(state), nil
	})
}
