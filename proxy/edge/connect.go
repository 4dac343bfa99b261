package edge

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"time"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/proxy/internal/awake"
	"github.com/tidewater/relay/relaytls"
)

const (
	// dialTimeout allows for the 10 s that relay.Dial may wait for a move, and then for as long to connect.
	dialTimeout = 20 * time.Second
	// handshakeTimeout is also how long a backend's TLS can hold up a drain.
	handshakeTimeout = 5 * time.Second
	// maxAttempts bounds the backends that one client tries.
	maxAttempts = 8
)

var errNoBackend = errors.New("no backend could be reached")

// connect gives the pair its leg. Nothing has been read from the client yet, so after a failure another backend may be tried.
func (p *pair) connect() error {
	r := p.listener.route.Load()
	for tried := make([]*candidate, 0, maxAttempts); len(tried) < maxAttempts; {
		c, worthwhile := r.choose(tried)
		if c == nil {
			break
		}
		began := time.Now()
		leg, err := r.dial(worthwhile, p.client.conn, c)
		if err == nil {
			p.attach(leg, c.backend)
			return nil
		}
		if c.count(-1); errors.Is(err, relay.ErrMoving) || errors.Is(err, net.ErrClosed) {
			return err
		}
		r.noteFailedDial(c, time.Since(began), err)
		tried = append(tried, c)
	}
	p.listener.metrics.unserved.Inc()
	p.client.socket.Reset()
	return errNoBackend
}

// dial returns a leg that is ready for the client's bytes. No move comes between its steps.
func (r *route) dial(ctx context.Context, client relay.Conn, c *candidate) (relay.Conn, error) {
	dialing, cancel := awake.WithTimeout(ctx, dialTimeout)
	defer cancel()
	plain, err := relay.Dial(dialing, client, c.address)
	if err != nil {
		return nil, err
	}
	leg := plain
	if r.ProxyProtocol {
		_, err = plain.Write(proxyHeader(client))
	}
	if err == nil && c.tls != nil {
		greeting, cancel := awake.WithTimeout(ctx, handshakeTimeout)
		defer cancel()
		leg, err = relaytls.Client(greeting, plain, withProtocolOf(client, c.tls))
	}
	if err != nil {
		_ = plain.Close()
		return nil, err
	}
	return leg, nil
}

// withProtocolOf has config offer the backend what ALPN settled with the client.
func withProtocolOf(client relay.Conn, config *tls.Config) *tls.Config {
	if secure, ok := client.(*relaytls.Conn); ok {
		if protocol := secure.ConnectionState().NegotiatedProtocol; protocol != "" {
			config = config.Clone()
			config.NextProtos = []string{protocol}
		}
	}
	return config
}
