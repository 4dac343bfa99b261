package edge

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"time"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/internal/worker"
	"github.com/tidewater/relay/proxy/internal/awake"
	"github.com/tidewater/relay/relaytls"
)

const (
	// dialTimeout is for a dial from the host. The wait for a move, which may come first, is no fault of the backend's.
	dialTimeout = 20 * time.Second
	// handshakeTimeout is also how long a backend's TLS can hold up a drain.
	handshakeTimeout = 5 * time.Second
	// leastSilence tells a timeout, of any layer, from a refusal.
	leastSilence = 2 * time.Second
	// silenceTimeout is how long backends that say nothing are tried again. It may be this gateway that is cut off, so it outlasts the usual grace period.
	silenceTimeout = 90 * time.Second
	// maxAttempts bounds the backends that one client tries in a round.
	maxAttempts = 8
)

var (
	errNoBackend = errors.New("no backend could be reached")
	errSilence   = errors.New("a backend has not answered")
)

// connect gives the pair its leg. Nothing has been read from the client yet, so after a failure another backend may be tried.
func (p *pair) connect() error {
	giveUp, err := awake.After(silenceTimeout), p.tryBackends()
	for errors.Is(err, errSilence) && !giveUp.Passed() && !p.client.socket.Failed() {
		err = p.tryBackends()
	}
	if errors.Is(err, errSilence) || errors.Is(err, errNoBackend) {
		p.listener.metrics.unserved.Inc()
		p.client.conn.Stay() // no move is to blame
		p.client.socket.Reset()
	}
	return err
}

func (p *pair) tryBackends() error {
	r, failure := p.listener.routeFor(p.client.conn), errNoBackend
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
		took := time.Since(began)
		if r.noteFailedDial(c, took, err); took >= leastSilence || worthwhile.Err() != nil { // one that was given up has not refused
			failure = errSilence
		}
		tried = append(tried, c)
	}
	return failure
}

// dial returns a leg that is ready for the client's bytes. No move comes between its steps.
func (r *route) dial(ctx context.Context, client relay.Conn, c *candidate) (relay.Conn, error) {
	plain, err := relay.Dial(context.WithValue(ctx, worker.HostLimit{}, limitDial), client, c.address)
	if err != nil {
		return nil, err
	}
	leg := plain
	socketOf(plain).JoinPair()
	socketOf(plain).ResetOnClose(true) // so one that fails here also leaves its room to the next at once
	if r.ProxyProtocol {
		// A backend that has spoken and then reset has answered this client, who must hear it.
		if _, err = plain.Write(proxyHeader(client)); err != nil && r.BackendTLS == nil && socketOf(plain).HasInput() {
			return plain, nil
		}
	}
	if err == nil && r.BackendTLS != nil {
		greeting, cancel := awake.WithTimeout(ctx, handshakeTimeout)
		defer cancel()
		leg, err = relaytls.Client(greeting, plain, withProtocolOf(client, r.tlsTo(c.address)))
	}
	if err != nil {
		_ = plain.Close()
		return nil, err
	}
	return leg, nil
}

func limitDial(ctx context.Context) (context.Context, context.CancelFunc) {
	return awake.WithTimeout(ctx, dialTimeout)
}

// withProtocolOf has config offer the backend what ALPN settled with the client.
func withProtocolOf(client relay.Conn, config *tls.Config) *tls.Config {
	if secure, ok := client.(*relaytls.Conn); ok {
		if protocol := secure.ConnectionState().NegotiatedProtocol; protocol != "" {
			if config.NextProtos = []string{protocol}; protocol == "http/1.0" { // many that serve it name only 1.1
				config.NextProtos = append(config.NextProtos, "http/1.1")
			}
		}
	}
	return config
}
