package relayws

import (
	"cmp"
	"log/slog"
	"net/http"
	"time"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/internal/layer"
)

// DefaultMaxMessageSize is the limit on a message if the Config sets none.
const DefaultMaxMessageSize = 128 << 10

// Config sets up a listener. The zero value upgrades requests for any path,
// from any client but a page of another origin, and answers others with 426.
type Config struct {
	// Path, if set, is the only path on which upgrades are accepted.
	Path string

	// Handler answers the requests that are not upgrades to Path. Each
	// connection gets one response.
	Handler http.Handler

	// Subprotocols are those that the server speaks, best first.
	Subprotocols []string

	// CheckOrigin reports whether an upgrade may go ahead. If nil, an Origin
	// header must be absent or name the request's own host.
	CheckOrigin func(*http.Request) bool

	// Authorize, if set, vets each upgrade. An error refuses it with 403.
	// The request does not move with the connection, but user does: see [Conn.User].
	Authorize func(*http.Request) (user string, err error)

	// MaxMessageSize limits incoming messages; a larger one ends the connection
	// with [StatusMessageTooBig]. Zero means [DefaultMaxMessageSize]. A message
	// that has partly arrived travels as state, so this must stay well below
	// the limit on state.
	MaxMessageSize int

	// Compress agrees to permessage-deflate with clients that offer it. Each message
	// is compressed alone, and MaxMessageSize limits it both before and after.
	//
	// It saves bandwidth, and is off since each message then costs CPU, again for each client that it goes to. Turn it on for large messages
	// of text on slow links. Neither the gain nor the cost was measured, and the journal has no entry for it.
	Compress bool

	// OnPong, if set, is called by the read that comes across a pong. It may set
	// deadlines and write, but not read or hand off.
	OnPong func(c *Conn, payload []byte)

	// WriteType is the type of the messages that [Conn.Write] sends.
	// Zero means [Binary].
	WriteType MessageType

	// HandshakeTimeout is how long a client has to upgrade, or to ask for a page, and then how long that
	// may make no progress. Zero means two minutes, and then 15. A drain waits for that long, unless it has a limit.
	// A connection is closed sooner once its handshakes, that of TLS too, have held up its worker's exit for 15 seconds with no progress, or 25 in all.
	// Once Handler has the request, it is closed when it has held up an exit or a drain for 15 seconds in which the client does nothing.
	HandshakeTimeout time.Duration

	// Logger hears of failed upgrades (at debug level) and of panics in the
	// hooks above. Nil means [slog.Default].
	Logger *slog.Logger
}

// NewListener returns a listener that speaks WebSocket on the connections of
// inner, which it takes over. Accept returns a [*Conn] that has been upgraded.
func NewListener(inner relay.Listener, config Config) relay.Listener {
	config.setDefaults()
	return layer.NewListener(inner, layer.Protocol{
		Format:    format,
		Handshake: newHandshaker(&config).handshake,
		Check:     config.checkState,
		Restore:   config.restore,
		Timeout:   config.HandshakeTimeout,
		Logger:    config.Logger,
	})
}

func (c *Config) setDefaults() {
	c.MaxMessageSize = cmp.Or(c.MaxMessageSize, DefaultMaxMessageSize)
	c.WriteType = cmp.Or(c.WriteType, Binary)
	c.Logger = cmp.Or(c.Logger, slog.Default())
	if c.CheckOrigin == nil {
		c.CheckOrigin = sameOrigin
	}
}
