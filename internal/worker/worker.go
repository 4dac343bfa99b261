// Package worker is what package relay does on Linux. A Listener holds sockets, hands
// each to the application as a Conn, and lends it to the host's agent when it is to move.
// Package relay documents their methods. Start with socket.go, which says who owns a connection when.
package worker

import (
	"errors"
	"log/slog"
	"syscall"
	"time"
)

// ErrMoving is relay.ErrMoving.
var ErrMoving = errors.New("relay: connection is moving")

// A Config is a relay.ListenConfig with its defaults filled in, but for Linger, which has two.
type Config struct {
	Agent     string
	Logger    *slog.Logger
	KeepAlive time.Duration
	Control   func(network, address string, c syscall.RawConn) error
	Gather    time.Duration
	MaxState  int
	Linger    time.Duration
}
