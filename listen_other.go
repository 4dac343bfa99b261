//go:build !linux

package relay

import (
	"net"

	"github.com/tidewater/relay/internal/portable"
)

type baseConn = portable.Conn

// A listener gives its connections the type Conn, which the package beneath cannot name.
type listener struct{ *portable.Listener }

func (c ListenConfig) listen(network, address string) (Listener, error) {
	ln, err := portable.Listen(net.ListenConfig{KeepAlive: c.KeepAlive, Control: c.Control}, network, address)
	if err != nil {
		return nil, err
	}
	return listener{ln}, nil
}
