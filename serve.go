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
// Even then, a connection that comes back from a move that failed is given to handle.
func Serve(ln Listener, handle func(Conn)) error {
	return acceptAll(ln, func(c Conn) { go serveConn(c, handle) })
}

func acceptAll(ln Listener, start func(Conn)) error {
	for {
		c, err := ln.AcceptConn()
		if errors.Is(err, net.ErrClosed) {
			go acceptLate(ln, start)
			return nil
		}
		if err != nil {
			return err
		}
		start(c)
	}
}

func acceptLate(ln Listener, start func(Conn)) {
	if late, ok := ln.(interface{ AcceptLate() Conn }); ok {
		for c := late.AcceptLate(); c != nil; c = late.AcceptLate() {
			start(c)
		}
	}
}

func serveConn(c Conn, handle func(Conn)) {
	defer c.Close()
	defer func() {
		if v := recover(); v != nil {
			logPanic(c, v)
		}
	}()
	handle(c)
}

func logPanic(c Conn, v any) {
	slog.Error("relay: a handler panicked", "client", c.RemoteAddr(), "panic", v, "stack", string(debug.Stack()))
}
