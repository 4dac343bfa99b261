package client

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/netip"
	"syscall"

	"golang.org/x/sys/unix"
)

// A Protocol is one of the ways to reach Tidewater, or else the echo service.
type Protocol struct {
	Port       uint16
	roundTrips int // of its handshakes, after TCP's
	secure     bool
	open       func(net.Conn, *tls.Config) (transport, error)
}

// Protocols are the protocols by name.
var Protocols = map[string]Protocol{
	"tcp": {7001, 0, false, openPlain},
	"tls": {7002, 1, true, openTLS},
	"ws":  {7003, 2, true, openSecureWebSocket},

	// These need a GRIP backend that speaks for Tidewater.
	"proxy":     {7080, 1, false, openWebSocket},
	"proxy-tls": {7443, 2, true, openSecureWebSocket},
	"pushpin":   {7999, 1, false, openWebSocket},

	// These reach a Tidewater on the backbone's machine, through relay-edge.
	"edge":     {7021, 0, false, openPlain},
	"edge-tls": {7022, 1, true, openTLS},

	"echo": {7000, 0, false, openPlain},

	// These echo too, through each of Relay's interfaces.
	"read":      {7010, 0, false, openPlain},
	"parked":    {7010, 0, false, openPlain},
	"python":    {7010, 0, false, openPlain},
	"relaytls":  {7010, 1, true, openTLS},
	"relayws":   {7010, 2, true, openSecureWebSocket},
	"relayhttp": {7010, 0, false, openHTTP},
}

// A transport carries Tidewater's lines. One goroutine may read while another
// writes.
type transport interface {
	// readLine returns a line without its newline, valid until the next call.
	readLine() ([]byte, error)
	writeLine(line []byte) error
	// goodbye says that the client has finished; readLine then ends in io.EOF.
	goodbye() error
}

// portOf returns a socket's own port, which it keeps after a connect has failed.
func portOf(fd int) uint16 {
	switch addr, _ := unix.Getsockname(fd); addr := addr.(type) {
	case *unix.SockaddrInet4:
		return uint16(addr.Port)
	case *unix.SockaddrInet6:
		return uint16(addr.Port)
	}
	return 0
}

// dialTCP connects from a chosen address. It leaves the port to connect(2),
// which finds a free one far faster than bind(2) does among many sockets.
// It shows the socket to opened first.
func dialTCP(ctx context.Context, from netip.Addr, to netip.AddrPort, opened func(fd int)) (*net.TCPConn, error) {
	dialer := net.Dialer{
		KeepAlive: -1,
		Control: func(_, _ string, raw syscall.RawConn) (err error) {
			if cerr := raw.Control(func(fd uintptr) {
				opened(int(fd))
				err = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
			}); cerr != nil {
				return cerr
			}
			return err
		},
	}
	return dialer.DialTCP(ctx, "tcp", netip.AddrPortFrom(from, 0), to)
}

type halfCloser interface {
	net.Conn
	CloseWrite() error
}

// A byteStream is lines straight over TCP or TLS.
type byteStream struct {
	conn  halfCloser
	input input
}

func openPlain(conn net.Conn, _ *tls.Config) (transport, error) {
	return newByteStream(conn.(halfCloser)), nil
}

func openTLS(conn net.Conn, config *tls.Config) (transport, error) {
	secure := tls.Client(conn, config)
	return newByteStream(secure), secure.Handshake()
}

func newByteStream(conn halfCloser) *byteStream {
	return &byteStream{conn, input{from: conn}}
}

func (s *byteStream) readLine() ([]byte, error) {
	for {
		waiting := s.input.waiting()
		if end := bytes.IndexByte(waiting[:min(len(waiting), maxLine)], '\n'); end >= 0 {
			return s.input.take(end + 1)[:end], nil
		} else if len(waiting) >= maxLine {
			return nil, errLongLine
		}
		if err := s.input.more(); err != nil {
			return nil, err
		}
	}
}

func (s *byteStream) writeLine(line []byte) error {
	_, err := s.conn.Write(line)
	return err
}

func (s *byteStream) goodbye() error { return s.conn.CloseWrite() }

// An httpStream is one line in the body of each request and response. net/http's parser could not go on after EAGAIN.
type httpStream struct {
	*byteStream
	inBody bool
}

func openHTTP(conn net.Conn, _ *tls.Config) (transport, error) {
	return &httpStream{byteStream: newByteStream(conn.(halfCloser))}, nil
}

func (s *httpStream) readLine() ([]byte, error) {
	for {
		line, err := s.byteStream.readLine()
		if err != nil {
			return nil, err
		} else if s.inBody {
			s.inBody = false
			return line, nil
		}
		s.inBody = string(line) == "\r"
	}
}

func (s *httpStream) writeLine(line []byte) error {
	return s.byteStream.writeLine(fmt.Appendf(nil, "POST / HTTP/1.1\r\nHost: echo\r\nContent-Length: %d\r\n\r\n%s", len(line), line))
}
