package relay

import (
	"cmp"
	"log/slog"
	"net"
	"os"
	"syscall"
	"time"

	"github.com/tidewater/relay/internal/workerlink"
)

// A ListenConfig holds a listener's options. The zero value works.
type ListenConfig struct {
	// Agent is the path of the agent's socket. The default is $RELAY_AGENT, or
	// else /run/relay/agent.sock.
	Agent string

	// Logger hears about the agent, and about moves that this worker refuses.
	// The default is slog.Default().
	Logger *slog.Logger

	// KeepAlive is the idle time before, and between, keepalive probes on new
	// connections. As in package net, the default is 15 seconds, and a negative
	// value turns them off. A connection that moves keeps its own setting.
	KeepAlive time.Duration

	// Control is called on the listening socket before it is bound, as in package net.
	// Connections inherit its options. That is cheaper to move than setting them on each.
	Control func(network, address string, c syscall.RawConn) error

	// Gather is how long input for parked connections may wait for more, once some has just
	// come. A few milliseconds save a busy server a good part of its CPU, which would go on
	// waking threads. By default input waits only behind a crowd, and for 1 ms. A lone connection's waits half as long as Gather.
	//
	// It is off since every request may wait that much longer. Set it where CPU is short. Its gain was not measured alone: with three other
	// changes, a delivery's CPU fell from 65-69 to 45-50 µs. See journal/decisions/wake-ups.md.
	Gather time.Duration

	// MaxState is the size of the largest state that may travel. A connection
	// with more stays where it is, unless its listener is closed.
	// The default is 1 MiB.
	MaxState int

	// Linger is how long a closed connection may wait for a client that answers,
	// but neither takes more of its data nor closes. By default it waits 15 minutes for one
	// to take more, and one minute for one that has had everything, or is still sending.
	// If a move has completed a Write early, the time that it would have waited comes on top.
	Linger time.Duration
}

// Listen is net.Listen for connections that can move. The network is "tcp",
// "tcp4" or "tcp6". Workers of the same user may listen on the same address,
// and then share its clients.
//
// On systems other than Linux it is an ordinary listener on which nothing moves,
// so that a server can be developed there unchanged.
func Listen(network, address string) (Listener, error) {
	return ListenConfig{}.Listen(network, address)
}

// Listen is the package's Listen with these options.
func (c ListenConfig) Listen(network, address string) (Listener, error) {
	if network != "tcp" && network != "tcp4" && network != "tcp6" {
		return nil, &net.OpError{Op: "listen", Net: network, Err: net.UnknownNetworkError(network)}
	}
	c.Agent = cmp.Or(c.Agent, os.Getenv("RELAY_AGENT"), workerlink.DefaultSocket)
	c.Logger = cmp.Or(c.Logger, slog.Default())
	c.KeepAlive = cmp.Or(c.KeepAlive, 15*time.Second)
	c.MaxState = cmp.Or(c.MaxState, 1<<20)
	return c.listen(network, address)
}

func (l listener) AcceptConn() (Conn, error) {
	c, err := l.Listener.AcceptConn()
	if err != nil {
		return nil, err
	}
	return c, nil
}
