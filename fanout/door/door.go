// Package door stands between the embedded log and the network. NATS cannot bound strangers without refusing
// members too, and cannot prove itself to its callers. With a secret, a link begins:
//
//	log     a greeting, which a stock NATS client takes for a demand for credentials
//	both    TLS, with a certificate that means nothing
//	client  its proof
//	log     its proof, and then NATS
//
// With none, it is plain NATS.
package door

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/tidewater/relay/fanout/internal/lobby"
	"github.com/tidewater/relay/fanout/loopback"
)

const (
	greeting = `INFO {"auth_required":true,"max_payload":1048576,"relay_proof":1}` + "\r\n"
	refusal  = "-ERR 'Authorization Violation'\r\n"

	tlsHandshake = 0x16 // the first byte of one
	acceptDelay  = 50 * time.Millisecond
)

var errNoProof = errors.New("it does not know the secret")

// A test takes these away.
var (
	knowsUsers = loopback.KnowsUsers
	checkUser  = func(conn net.Conn) error { return loopback.CheckCaller(conn.LocalAddr(), conn.RemoteAddr()) }
)

type listener struct {
	net.Listener
	callers  *lobby.Lobby
	secret   []byte
	tls      *tls.Config
	admitted chan net.Conn
	closed   chan struct{}
	warning  rate.Sometimes
}

// Listen accepts the callers that know the secret. With no secret it accepts anybody, except on loopback, where
// the kernel can say who calls: there, only this user, root and the users of services.
func Listen(addr netip.AddrPort, secret []byte) (net.Listener, error) {
	config, err := anonymousTLS()
	if err != nil {
		return nil, err
	}
	ln, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(addr))
	if err != nil {
		return nil, err
	}
	l := &listener{callers: lobby.New(seats()), secret: secret, tls: config, admitted: make(chan net.Conn), closed: make(chan struct{})}
	l.Listener, l.warning.Interval = l.callers.Listen(ln), time.Minute
	local := addr.Addr().IsLoopback()
	if local && len(secret) == 0 && !knowsUsers(ln.Addr()) { // to refuse everybody would stop this process's own clients too
		local = false
		slog.Warn("this kernel does not say who calls, so any user can read and forge the log's messages: give it and its clients a secret")
	}
	go l.run(local)
	return l, nil
}

func (l *listener) run(local bool) {
	defer close(l.closed)
	for {
		conn, err := l.Listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			time.Sleep(acceptDelay)
			continue
		}
		go l.admit(conn, local)
	}
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.admitted:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *listener) admit(raw net.Conn, local bool) {
	var conn net.Conn = &seated{Conn: raw, lobby: l.callers}
	var err error
	if len(l.secret) > 0 {
		err = l.callers.Handshake(raw, func(c net.Conn) (err error) {
			conn, err = l.challenge(c)
			return err
		})
	} else if local {
		if err = checkUser(raw); err != nil {
			_ = l.callers.Handshake(raw, func(c net.Conn) error { _, _ = refuseUnlessTLS(c, false); return err })
		}
	}
	if err != nil {
		l.warning.Do(func() { slog.Warn("the log has refused a caller", "caller", raw.RemoteAddr(), "error", err) })
		raw.Close()
		return
	}
	select {
	case l.admitted <- conn:
	case <-l.closed:
		raw.Close()
	}
}

func (l *listener) challenge(conn net.Conn) (net.Conn, error) {
	conn, err := refuseUnlessTLS(conn, true)
	if err != nil {
		return nil, err
	}
	secure := tls.Server(conn, l.tls)
	if err := secure.Handshake(); err != nil {
		return nil, err
	} else if err := expectProof(secure, l.secret, byProxy); err != nil {
		return nil, err
	}
	return abrupt{secure, conn}, sendProof(secure, l.secret, byLog)
}

// refuseUnlessTLS greets a caller, and tells one that speaks plain NATS why it is not let in.
func refuseUnlessTLS(conn net.Conn, mayProve bool) (net.Conn, error) {
	hello := greeting
	if !mayProve {
		hello = `INFO {"auth_required":true}` + "\r\n"
	}
	if _, err := io.WriteString(conn, hello); err != nil {
		return nil, err
	}
	in := bufio.NewReader(conn) // which takes the whole request, so that the refusal is not overtaken by a reset
	if first, err := in.Peek(1); err != nil {
		return nil, err
	} else if first[0] != tlsHandshake {
		_, _ = io.WriteString(conn, refusal)
		return nil, errNoProof
	}
	return readThrough{conn, in}, nil
}

// A readThrough is a connection of which something has been read ahead.
type readThrough struct {
	net.Conn
	in io.Reader
}

func (c readThrough) Read(p []byte) (int, error) { return c.in.Read(p) }

// A seated caller has nothing to prove, and keeps its seat until it has said a whole line.
type seated struct {
	net.Conn
	lobby *lobby.Lobby
	left  sync.Once
}

func (c *seated) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if bytes.IndexByte(p[:n], '\n') >= 0 {
		c.left.Do(func() { c.lobby.Admit(c.Conn) })
	}
	return n, err
}

func (c *seated) Close() error {
	c.left.Do(func() { c.lobby.Leave(c.Conn) })
	return c.Conn.Close()
}
