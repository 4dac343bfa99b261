package relay

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"runtime/debug"

	"github.com/tidewater/relay/internal/worker"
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
	if err := acceptUntilFailure(ln, start); !errors.Is(err, net.ErrClosed) {
		return err
	}
	go func() { // Retire may yet start a move, and that may fail
		for worker.Beneath(ln).AwaitReturn(context.Background()) {
			_ = acceptUntilFailure(ln, start)
		}
	}()
	return nil
}

func acceptUntilFailure(ln Listener, start func(Conn)) error {
	for {
		c, err := ln.AcceptConn()
		if err != nil {
			return err
		}
		start(c)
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
	failedToResume(c, errors.New("its handler panicked"))
}

// failedToResume fails the drain that has just moved c, if one has.
func failedToResume(c Conn, why error) {
	if base := baseOf(c); base != nil {
		base.AbandonIfResuming(why)
	} else {
		c.Pin(worker.PinAbandonIfResuming + why.Error())
	}
}
