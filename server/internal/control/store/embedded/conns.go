package embedded

import (
	"context"
	"errors"
	"io"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/core/fleet"
)

const (
	dialTimeout = 2 * time.Second
	// deadAfter is what etcd allows a silent connection, when it can see the network.
	deadAfter = 5 * time.Second
)

var keepAlive = net.KeepAliveConfig{Enable: true, Idle: deadAfter - 3*time.Second, Interval: time.Second, Count: 3}

func dialMember(ctx context.Context, id *pki.Identity, addr string) (net.Conn, error) {
	tcp := &net.Dialer{KeepAliveConfig: keepAlive, Control: limitRetries}
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	conn, err := tcp.DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	return id.Handshake(ctx, conn, addr, fleet.StoreRole)
}

// limitRetries ends a connection whose data goes unacknowledged, which keepalives
// do not. TCP would otherwise be slow to notice that a cut has healed.
func limitRetries(_, _ string, raw syscall.RawConn) error {
	return raw.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(deadAfter.Milliseconds())) // not for Unix sockets
	})
}

// acceptAll serves each connection and then closes it, until ln is closed.
func acceptAll(ln net.Listener, serve func(net.Conn)) {
	for {
		conn, err := ln.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			time.Sleep(round) // most likely out of descriptors
			continue
		}
		go func() {
			defer conn.Close()
			serve(conn)
		}()
	}
}

// splice copies both ways until either ends. HTTP has no use for half a connection.
func splice(a, b net.Conn) {
	pump := func(to, from net.Conn) {
		_, _ = io.Copy(to, from)
		to.Close()
	}
	go pump(a, b)
	pump(b, a)
}
