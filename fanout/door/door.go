// Package door stands between the embedded log and the network. NATS cannot bound strangers without refusing
// members too, and cannot prove itself to its callers. A link begins:
//
//	log     a greeting, which a stock NATS client takes for a demand for credentials
//	both    TLS, with a certificate that means nothing
//	client  its proof
//	log     its proof, and then NATS
package door

import (
	"bufio"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"time"

	"golang.org/x/time/rate"

	"github.com/tidewater/relay/fanout/lobby"
)

const (
	refusal = "-ERR 'Authorization Violation'\r\n"

	tlsHandshake = 0x16 // the first byte of one
	acceptDelay  = 50 * time.Millisecond
)

var errNoProof = errors.New("it does not know the secret")

// An info is a server's greeting.
type info struct {
	AuthRequired bool   `json:"auth_required"`
	MaxPayload   int    `json:"max_payload"`
	Proof        int    `json:"relay_proof"`
	SecretFile   string `json:"relay_secret_file,omitempty"`
	TLSRequired  bool   `json:"tls_required,omitempty"`
}

func greeting(secretFile string) []byte {
	text, _ := json.Marshal(info{AuthRequired: true, MaxPayload: 1 << 20, Proof: 1, SecretFile: secretFile}) // it cannot fail
	return fmt.Appendf(nil, "INFO %s\r\n", text)
}

type listener struct {
	net.Listener
	callers  *lobby.Lobby
	secret   []byte
	file     string // has the secret, if the log has made it
	tls      *tls.Config
	admitted chan net.Conn
	closed   chan struct{}
	warning  rate.Sometimes
}

// Listen accepts the callers that know the secret. If that is kept in a file, those on loopback are told which, so its permissions say who may call.
func Listen(addr netip.AddrPort, secret []byte, file string) (net.Listener, error) {
	if len(secret) == 0 {
		return nil, errors.New("a log needs a secret")
	}
	config, err := anonymousTLS()
	if err != nil {
		return nil, err
	}
	ln, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(addr))
	if err != nil {
		return nil, err
	}
	l := &listener{callers: lobby.New(seats()), secret: secret, file: file, tls: config, admitted: make(chan net.Conn), closed: make(chan struct{})}
	l.Listener, l.warning.Interval = l.callers.Listen(ln), time.Minute
	go l.run()
	return l, nil
}

func (l *listener) run() {
	defer close(l.closed)
	for {
		conn, err := l.Listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			time.Sleep(acceptDelay)
			continue
		}
		go l.admit(conn)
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

func (l *listener) admit(raw net.Conn) {
	var conn net.Conn
	err := l.callers.Handshake(raw, func(c net.Conn) (err error) {
		conn, err = l.challenge(c)
		return err
	})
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
	conn, err := l.refuseUnlessTLS(conn)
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
func (l *listener) refuseUnlessTLS(conn net.Conn) (net.Conn, error) {
	var file string
	if onLoopback(conn) {
		file = l.file
	}
	if _, err := conn.Write(greeting(file)); err != nil {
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
