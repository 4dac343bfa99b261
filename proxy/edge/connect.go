package edge

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"time"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/internal/worker"
	"github.com/tidewater/relay/proxy/edge/header"
	"github.com/tidewater/relay/proxy/edge/pool"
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
)

var (
	errNoBackend = errors.New("no backend could be reached")
	errSilence   = errors.New("a backend has not answered")
)

// connect gives the pair its leg. Nothing has been read from the client yet, so after a failure another backend may be tried.
func (p *pair) connect() error {
	err := p.reach(p.rule)
	if errors.Is(err, errSilence) || errors.Is(err, errNoBackend) {
		p.listener.metrics.unserved.Inc()
		p.client.conn.Stay() // no move is to blame
		p.end(wasUnserved)
	}
	return err
}

// reach dials a backend of the rule, and goes round again while any is silent. A reload may change the rule meanwhile.
func (p *pair) reach(rule func() *rule) error {
	giveUp, err := awake.After(silenceTimeout), p.tryBackends(rule())
	for errors.Is(err, errSilence) && !giveUp.Passed() && !p.client.socket.Failed() {
		err = p.tryBackends(rule())
	}
	return err
}

func (p *pair) tryBackends(r *rule) error {
	failure := errNoBackend
	if r == nil {
		return failure
	}
	search := r.pool.Search(addrOf(p.client.conn).Addr())
	for attempt, ok := search.Next(); ok; attempt, ok = search.Next() {
		began := time.Now()
		switch leg, err := dial(p.client.conn, p.handshake, attempt); {
		case err == nil:
			p.greeting = nil
			p.setIdleFor(0)
			p.attach(leg, attempt.Member, r.Match)
			return nil
		case errors.Is(err, relay.ErrMoving) || errors.Is(err, net.ErrClosed):
			attempt.Release()
			return err
		case errors.Is(err, worker.ErrOnlyFromHost):
			search.PutOff(attempt)
		default:
			took := time.Since(began)
			if search.Failed(attempt, took, err); took >= leastSilence || attempt.Worthwhile.Err() != nil { // one that was given up has not refused
				failure = errSilence
			}
		}
	}
	return failure
}

// addrOf returns the address of a connection's peer.
func addrOf(conn net.Conn) netip.AddrPort {
	addr := conn.RemoteAddr().(*net.TCPAddr).AddrPort()
	return netip.AddrPortFrom(addr.Addr().Unmap(), addr.Port())
}

// dial returns a leg that is ready for the client's bytes. No move comes between its steps.
func dial(client relay.Conn, handshake func() header.TLS, attempt pool.Attempt) (relay.Conn, error) {
	ctx := context.WithValue(attempt.Worthwhile, worker.HostLimit{}, limitDial)
	if attempt.MustMove {
		ctx = context.WithValue(ctx, worker.NotFromHost{}, true)
	}
	plain, err := relay.Dial(ctx, client, attempt.Address())
	if err != nil {
		return nil, err
	}
	leg := plain
	socketOf(plain).JoinPair()
	socketOf(plain).ResetOnClose(true) // so one that fails here also leaves its room to the next at once
	if attempt.Settings.ProxyProtocol {
		// A backend that has spoken and then reset has answered this client, who must hear it.
		if _, err = plain.Write(header.For(client, handshake())); err != nil && attempt.Settings.BackendTLS == nil && socketOf(plain).HasInput() {
			return plain, nil
		}
	}
	if err == nil && attempt.Settings.BackendTLS != nil {
		greeting, cancel := awake.WithTimeout(ctx, handshakeTimeout)
		defer cancel()
		leg, err = relaytls.Client(greeting, plain, attempt.TLS(protocolOf(client)))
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

// protocolOf returns what ALPN has settled with a client.
func protocolOf(client relay.Conn) string {
	if secure, ok := client.(*relaytls.Conn); ok {
		return secure.ConnectionState().NegotiatedProtocol
	}
	return ""
}
