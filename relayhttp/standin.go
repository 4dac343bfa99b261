package relayhttp

import (
	"io"
	"net"
	"net/http"
	"strings"
	"time"
)

// A standIn is all that the application's server knows of an http2Server: one connection,
// which is active until that has no more. So Shutdown waits for them, and Close closes them.
// The application's hooks and handler never see it.
type standIn struct {
	io.Reader // the preface of HTTP/2, which is also a request of HTTP/1, so that either makes it active
	http2     *http2Server
	listener  *listener
}

type standInKey struct{}

func newStandIn(l *listener) *standIn {
	return &standIn{Reader: strings.NewReader("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"), http2: l.http2, listener: l}
}

// admitStandIns changes a server that speaks only encrypted HTTP/2, since it would close one unread.
func admitStandIns(server *http.Server) {
	if p := server.Protocols; p != nil && p.HTTP2() && !p.HTTP1() && !p.UnencryptedHTTP2() {
		both := *p
		both.SetUnencryptedHTTP2(true)
		server.Protocols = &both
	}
}

// enter is its ConnState. While it blocks, no timeout applies, and only the server's Close calls Close.
func (s *standIn) enter(state http.ConnState) {
	if state == http.StateActive {
		<-s.http2.ended
	}
}

func (s *standIn) Close() error {
	if !s.listener.shut.Load() { // so this is not the server's Close, and must cut nobody off
		return nil
	}
	return s.http2.server.Close()
}

func (s *standIn) Write(p []byte) (int, error)      { return len(p), nil }
func (s *standIn) LocalAddr() net.Addr              { return s.http2.addr }
func (s *standIn) RemoteAddr() net.Addr             { return s.http2.addr }
func (s *standIn) SetDeadline(time.Time) error      { return nil }
func (s *standIn) SetReadDeadline(time.Time) error  { return nil }
func (s *standIn) SetWriteDeadline(time.Time) error { return nil }
