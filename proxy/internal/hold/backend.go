package hold

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"os"
	"time"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/proxy/internal/awake"
	"github.com/tidewater/relay/proxy/internal/pass"
)

const (
	dialTimeout = 2 * time.Second
	// idleTimeout is less than servers allow, so that they do not close a connection as it is reused.
	idleTimeout = time.Second
	retryDelay  = 200 * time.Millisecond
)

// newTransport keeps every connection that a busy moment has needed, or that would be spent on dialling.
// It has no limit on an answer, since its own would count a pause; see package pass.
func newTransport(config Config) *http.Transport {
	return &http.Transport{
		DialContext: pass.Linked(dialBackend), DialTLSContext: pass.Linked(config.dialTLS),
		MaxIdleConnsPerHost: config.Calls, IdleConnTimeout: idleTimeout, MaxResponseHeaderBytes: maxHeader, DisableCompression: true,
		ExpectContinueTimeout: probeTimeout,
	}
}

// dialBackend's connections end with a reset. A FIN would keep the port for a minute,
// and a host that is short of ports spends all its CPU on looking for one.
func dialBackend(ctx context.Context, network, address string) (net.Conn, error) {
	for limit := awake.After(dialTimeout); ; {
		conn, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, network, address)
		if err == nil {
			_ = conn.(*net.TCPConn).SetLinger(0)
		} else if e, ok := errors.AsType[net.Error](err); ok && e.Timeout() && ctx.Err() == nil && !limit.Passed() {
			continue // the time went on a pause
		}
		return conn, err
	}
}

// dialTLS is what net/http would do, but for a limit that does not count a pause.
func (c Config) dialTLS(ctx context.Context, network, address string) (net.Conn, error) {
	raw, err := dialBackend(ctx, network, address)
	if err != nil {
		return nil, err
	}
	host, _, _ := net.SplitHostPort(address) // it has been dialled
	conn := tls.Client(raw, &tls.Config{ServerName: host})
	late := awake.AfterFunc(c.Timeout, func() { _ = raw.Close() })
	if err = conn.HandshakeContext(ctx); !late.Stop() {
		err = os.ErrDeadlineExceeded
	}
	if err != nil {
		_ = raw.Close()
		return nil, err
	}
	return conn, nil
}

// awaitTurn returns once fewer than Calls are in progress, first come first served. A connection
// that waits here can still move, so an overloaded backend does not hold up a drain.
func (p *Proxy) awaitTurn(moving <-chan struct{}) error {
	select {
	case <-moving:
		return relay.ErrMoving
	default:
	}
	waiting.Inc()
	defer waiting.Dec()
	late := make(chan struct{})
	defer awake.AfterFunc(p.Timeout, func() { close(late) }).Stop()
	select {
	case p.turns <- struct{}{}:
		return nil
	case <-moving:
		return relay.ErrMoving
	case <-late:
		return errUnreachable.because(errors.New("it is still busy with earlier calls"))
	}
}

// occupy returns what gives back a place that has just been taken. That is slow after a call that found no backend, which
// bounds the rate of tries, however many clients are waiting. It happens by itself after Timeout, or a few calls that hang would take every place.
func (p *Proxy) occupy(places <-chan struct{}) (leave func(error)) {
	free := func() { <-places }
	hung := awake.AfterFunc(p.Timeout, free)
	return func(err error) {
		switch {
		case !hung.Stop():
		case errors.Is(err, errUnreachable):
			time.AfterFunc(retryDelay, free)
		default:
			free()
		}
	}
}

type signature struct {
	token string
	made  time.Time
}

// sign sets Grip-Sig to a value that is good for much longer than it is used.
func (p *Proxy) sign(h http.Header) {
	s := p.signed.Load()
	if s == nil || time.Since(s.made) > time.Second {
		s = &signature{p.Secret.SignRequest(p.Issuer), time.Now()}
		p.signed.Store(s)
	}
	h.Set("Grip-Sig", s.token)
}
