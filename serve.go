package relay

import (
	"errors"
	"log/slog"
	"net"
	"runtime/debug"
)

// Serve calls handle on a new goroutine for each connection, whether new, moved
// here or back from an aborted handoff. When handle returns without a Handoff,
// the connection is closed. If it panics, that connection alone is closed, and
// the panic is logged. Serve returns nil once ln is closed or has retired.
func Serve(ln Listener, handle func(Conn)) error {
	for {
		c, err := ln.AcceptConn()
		if errors.Is(err, net.ErrClosed) {
			return nil
		}
		if err != nil {
			return err
		}
		go serveConn(c, handle)
	}
}

func serveConn(c Conn, handle func(Conn)) {
	defer c.Close()
	defer func() {
		if p := recover(); p != nil {
			slog.Error("relay: a handler panicked", "client", c.RemoteAddr(), "panic", p, "stack", string(debug.Stack()))
		}
	}()
	handle(c)
}
