package relayhttp

import (
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"strings"
	"time"
)

// A standIn is the last connection that a listener gives the application's server, and has no client. It is active until the
// listener has none left, on a sideServer or without a home. So Shutdown waits for them, and Close closes them.
// The application's hooks and handler never see it.
type standIn struct {
	io.Reader // the preface of HTTP/2, which is also a request of HTTP/1, so that either makes it active
	listener  *listener
}

type standInKey struct{}

func newStandIn(l *listener) *standIn {
	return &standIn{strings.NewReader("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"), l}
}

// admitStandIns changes a server that speaks only encrypted HTTP/2, since it would close one unread.
// The server must then close the clients that it would have refused.
func admitStandIns(server *http.Server) (refuses func(net.Conn) bool) {
	p := server.Protocols
	if p == nil || !p.HTTP2() || p.HTTP1() || p.UnencryptedHTTP2() {
		return func(net.Conn) bool { return false }
	}
	both := *p
	both.SetUnencryptedHTTP2(true)
	server.Protocols = &both
	return func(nc net.Conn) bool {
		if c, ours := nc.(*conn); ours {
			return !c.speaksEncryptedHTTP2()
		}
		_, encrypted := nc.(*tls.Conn) // of another listener, and left to net/http
		return !encrypted
	}
}

// enter is its ConnState. While it blocks, no timeout applies, and only the server's Close calls Close.
func (s *standIn) enter(state http.ConnState) {
	if state == http.StateActive {
		<-s.listener.over.Done()
	}
}

// Close lets other workers have what they will take, and closes the rest.
func (s *standIn) Close() error {
	l := s.listener
	l.cut.happen()
	for _, c := range l.openConns() {
		_ = c.Close()
	}
	<-l.over.Done()
	return nil
}

func (s *standIn) Write(p []byte) (int, error)      { return len(p), nil }
func (s *standIn) LocalAddr() net.Addr              { return s.listener.Addr() }
func (s *standIn) RemoteAddr() net.Addr             { return s.listener.Addr() }
func (s *standIn) SetDeadline(time.Time) error      { return nil }
func (s *standIn) SetReadDeadline(time.Time) error  { return nil }
func (s *standIn) SetWriteDeadline(time.Time) error { return nil }
