package gateway

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"unicode/utf8"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/relaytls"
	"github.com/tidewater/relay/relayws"
)

// WebSocket prepares a listener of package relay for Serve, with secure
// WebSocket at /ws, and pages for any other request.
func WebSocket(ln relay.Listener, config *tls.Config, pages http.Handler) relay.Listener {
	config = config.Clone()
	config.NextProtos = []string{"http/1.1"}
	return lineListener{relayws.NewListener(relaytls.NewListener(ln, config), relayws.Config{
		Path:           "/ws",
		Handler:        pages,
		MaxMessageSize: 8 * maxLine, // so that a long line is usually told what is wrong with it
	})}
}

type lineListener struct{ relay.Listener }

func (l lineListener) Accept() (net.Conn, error) { return l.AcceptConn() }

func (l lineListener) AcceptConn() (relay.Conn, error) {
	conn, err := l.Listener.AcceptConn()
	if err != nil {
		return nil, err
	}
	return lineConn{conn.(*relayws.Conn)}, nil
}

// A lineConn sends each line as a message of its own.
type lineConn struct{ *relayws.Conn }

// Read takes an end with no close frame for a half-close, as on the other ports.
func (c lineConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if errors.Is(err, io.ErrUnexpectedEOF) {
		err = io.EOF
	}
	return n, err
}

func (c lineConn) Write(p []byte) (int, error) {
	lines := make([][]byte, 0, 32)
	for line := range bytes.Lines(p) {
		lines = append(lines, line)
	}
	err := c.WriteMessages(relayws.Text, lines...)
	if errors.Is(err, relayws.ErrInvalidText) {
		err = c.writeEach(lines)
	}
	if err != nil {
		return 0, err
	}
	return len(p), nil
}

// writeEach copes with a payload from TCP that is not UTF-8. As text, it would
// make the client hang up.
func (c lineConn) writeEach(lines [][]byte) error {
	for _, line := range lines {
		typ := relayws.Text
		if !utf8.Valid(line) {
			typ = relayws.Binary
		}
		if err := c.WriteMessage(typ, line); err != nil {
			return err
		}
	}
	return nil
}
