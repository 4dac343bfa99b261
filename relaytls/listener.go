package relaytls

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"time"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/internal/layer"
)

// NewListener returns a listener that ends TLS on the connections of inner,
// which it takes over. Accept returns a [*Conn] whose handshake is complete.
//
// The config is used as crypto/tls would use it, except that TLS 1.0, TLS 1.1
// and cipher suites without an AEAD are never negotiated, whatever it allows.
func NewListener(inner relay.Listener, config *tls.Config, options ...Option) relay.Listener {
	protocol := layer.Protocol{
		Format: format,
		Handshake: func(ctx context.Context, inner relay.Conn) (relay.Conn, error) {
			return serverHandshake(ctx, inner, config)
		},
		Check:   checkState,
		Restore: restore,
	}
	for _, option := range options {
		option.apply(&protocol)
	}
	return layer.NewListener(inner, protocol)
}

// An Option changes one of a listener's defaults.
type Option struct{ apply func(*layer.Protocol) }

// WithHandshakeTimeout sets how long a client has to complete its handshake.
// The default is two minutes. Whatever it is, a handshake is closed once it has
// held up its worker's exit for 15 seconds with no progress, or 25 in all, or a drain has reached its limit.
// An exit does not hurry a client that is out of reach.
// A client that has sent nothing moves.
func WithHandshakeTimeout(d time.Duration) Option {
	return Option{func(p *layer.Protocol) { p.Timeout = d }}
}

// OnFailedHandshake has f called for each client whose handshake fails, so that a server can count them.
// Calls may come at the same time, and must not wait.
func OnFailedHandshake(f func(client net.Addr, err error)) Option {
	return Option{func(p *layer.Protocol) { p.Failed = f }}
}

// WithLogger sets where failed handshakes (at debug level) and panics in the
// config's hooks are reported. The default is [slog.Default].
func WithLogger(logger *slog.Logger) Option {
	return Option{func(p *layer.Protocol) { p.Logger = logger }}
}
