package relayhttp

import (
	"crypto/tls"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/relaytls"
)

// A secureConn is a connection of relaytls, or the application's wrapper around one.
type secureConn interface {
	ConnectionState() relaytls.ConnectionState
}

func tlsState(c relay.Conn) *tls.ConnectionState {
	var state tls.ConnectionState
	switch c := c.(type) {
	case interface{ StandardState() tls.ConnectionState }:
		state = c.StandardState()
	case secureConn:
		state = c.ConnectionState().Standard()
	default:
		return nil
	}
	return &state
}
