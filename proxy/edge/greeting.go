package edge

import (
	"errors"
	"io"
	"os"
	"slices"
	"time"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/internal/hello"
	"github.com/tidewater/relay/internal/layer"
	"github.com/tidewater/relay/proxy/edge/clientcert"
	"github.com/tidewater/relay/proxy/edge/header"
	"github.com/tidewater/relay/relaytls"
)

// A client whose TLS is passed through is routed by the name in its hello. Its pair reads that, and puts it back for the backend.
// On a listener that ends the others' TLS, relaytls has done the same first, to tell the two kinds apart.

// A greeting is such a hello, until the pair has its leg.
type greeting struct {
	reader     hello.Reader
	serverName string
	done       bool
}

func (r *route) routesByName() bool {
	return slices.ContainsFunc(r.rules, func(each *rule) bool { return each.SNI != "" })
}

// passingRule returns the rule for a client whose TLS is not ended, or nil. If the listener ends TLS, the first that has the name decides.
func (r *route) passingRule(serverName string) *rule {
	for _, each := range r.rules {
		switch {
		case !coversName(each.SNI, serverName):
		case r.TLS == nil || each.Passthrough:
			return each
		case each.SNI != "":
			return nil
		}
	}
	return nil
}

// passes is for [relaytls.PassThrough].
func (l *listener) passes(client relay.Conn) func(serverName string) bool {
	r := l.routeFor(client)
	if !r.routesByName() {
		return nil
	}
	return func(serverName string) bool { return r.passingRule(serverName) != nil }
}

func (p *pair) endsTLS() bool {
	_, ends := p.client.conn.(*relaytls.Conn)
	return ends
}

// isPassedThrough reports whether the pair does without the TLS that its listener ends for others.
func (p *pair) isPassedThrough() bool { return p.listener.endsTLS && !p.endsTLS() }

// rule returns the one for a pair that is about to dial, or nil.
func (p *pair) rule() *rule {
	r, name := p.listener.routeFor(p.client.conn), p.serverName()
	if p.endsTLS() {
		return r.ruleFor(Match{SNI: name})
	}
	return r.passingRule(name)
}

// awaitHello returns nil once the pair can be routed. What is no hello has no name.
func (p *pair) awaitHello() error {
	if p.greeting == nil {
		if p.endsTLS() || !p.listener.routeFor(p.client.conn).routesByName() {
			return nil
		}
		p.greeting = new(greeting)
		_ = p.client.conn.SetReadDeadline(time.Now().Add(layer.DefaultTimeout))
	}
	buffer := buffers.Get().(*[bufferSize]byte)
	defer buffers.Put(buffer)
	for g := p.greeting; !g.done; {
		switch n, err := p.client.conn.Read(buffer[:]); {
		case g.reader.Add(buffer[:n]) || errors.Is(err, io.EOF):
			g.serverName, g.done = g.reader.Hello().ServerName, true
			if p.putBackHello(); p.tally != nil {
				p.tally.ServerName = shorten(g.serverName)
			}
			_ = p.client.conn.SetReadDeadline(time.Time{})
		case errors.Is(err, relay.ErrWouldBlock) || errors.Is(err, relay.ErrMoving):
			return err
		case err != nil:
			if p.client.failed = true; errors.Is(err, os.ErrDeadlineExceeded) {
				handshakeFailures.WithLabelValues(p.listener.name, "timeout").Inc()
			}
			p.client.socket.Reset()
			return err
		}
	}
	return nil
}

func (p *pair) putBackHello() {
	if g := p.greeting; g != nil {
		p.client.conn.Unread(g.reader.Bytes())
		g.reader = hello.Reader{}
	}
}

func (p *pair) serverName() string {
	if secure, ok := p.client.conn.(*relaytls.Conn); ok {
		return secure.ServerName()
	} else if p.greeting != nil {
		return p.greeting.serverName
	}
	return ""
}

// handshake returns what is known of the client's.
func (p *pair) handshake() header.TLS {
	secure, ok := p.client.conn.(*relaytls.Conn)
	if !ok {
		return header.TLS{ServerName: p.serverName()}
	}
	s := secure.ConnectionState()
	known := header.TLS{Version: s.Version, ServerName: s.ServerName, Protocol: s.NegotiatedProtocol, Resumed: s.DidResume}
	if len(s.VerifiedChains) > 0 {
		known.Verified, known.ClientName = true, clientcert.Name(s.PeerCertificates)
	}
	return known
}
