package relaytls

import (
	"crypto/tls"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/internal/layer"
)

type inner = relay.Conn

// A Conn is one end of a TLS connection, and a [relay.Conn]. It is the server's unless [Client] made it.
// Its methods may be called concurrently.
type Conn struct {
	inner
	facts facts
	upper []byte // the state of the layer above, if resumed
	guard layer.Guard

	exporter *tls.ConnectionState // of the handshake; it does not move

	// Guarded by guard.Reading.
	in         *direction
	input      layer.Input // records not yet opened
	plaintext  []byte      // opened and not yet read; may point into input
	keyUpdate  []byte      // the start of a KeyUpdate, or of a ticket, that is split across records
	isClient   bool
	peerClosed bool // close_notify has arrived
	readErr    error

	// Guarded by guard.Writing.
	out          *direction
	writeClosed  bool // close_notify has been sent
	writeErr     error
	brokenByPeer bool   // its input has set writeErr
	recordLimit  uint16 // the most data in a record, if the client has asked for small ones; it never changes

	// These let the two sides tell each other something without waiting.
	updateOwed  atomic.Bool  // the peer has asked for a KeyUpdate
	idleRecords atomic.Int32 // received since data last went either way
}

// State returns what was passed to Handoff, or nil for a new connection.
func (c *Conn) State() []byte { return c.upper }

// NetConn returns the connection underneath. Do not read, write or hand it off.
func (c *Conn) NetConn() relay.Conn { return c.inner }

var _ layer.Upper = (*Conn)(nil)

// Park is that of [relay.Conn].
func (c *Conn) Park(wake func()) {
	c.input.Park()
	c.inner.Park(wake)
}

// HeldUp returns how long the connection has kept a drain waiting, by staying.
func (c *Conn) HeldUp() time.Duration { return layer.Base(c.inner).HeldUp() }

// Handoff gives the connection up, with the application's state wrapped in the
// keys, the counters and whatever has arrived and not been read. It waits for
// a Write in progress; any later one fails without sending anything.
//
// A failure travels too: after a Write has failed or timed out, every later one
// fails wherever the connection goes, and its input can still be read. Only if
// Read has failed, and there is no state and nothing unread, does Handoff close
// the connection and say why.
func (c *Conn) Handoff(state []byte) error {
	return c.guard.Handoff(c.inner, func() ([]byte, error) {
		if c.readErr != nil && len(c.plaintext)+len(state) == 0 {
			return nil, fmt.Errorf("relaytls: a broken connection has nothing to move: %w", c.readErr)
		}
		c.inner.Unread(c.input.Bytes())
		return c.save().wrap(formatOf(c.isClient), state), nil
	})
}

// CloseWrite sends close_notify, and then ends the outgoing TCP stream.
func (c *Conn) CloseWrite() error {
	c.guard.Writing.Lock()
	defer c.guard.Writing.Unlock()
	if c.guard.Spent() {
		return net.ErrClosed
	}
	if err := c.sendCloseNotify(); err != nil {
		return err
	}
	return c.inner.CloseWrite()
}

// Close sends close_notify and closes the connection. It waits a second for a client
// that is not reading, and leaves the rest to the library. After Handoff it does nothing.
func (c *Conn) Close() error {
	return c.guard.Close(c.inner, func() bool {
		_ = c.sendCloseNotify()
		return c.brokenByPeer
	})
}

// Format keeps the keys out of anything that prints a Conn, with any verb.
func (c *Conn) Format(f fmt.State, _ rune) {
	fmt.Fprintf(f, "relaytls.Conn(%v)", c.RemoteAddr())
}
