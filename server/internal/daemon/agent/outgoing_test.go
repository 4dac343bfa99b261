package agent

import (
	"context"
	"io"
	"net"
	"net/netip"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/control/wire"
)

// A stopped target's kernel fills its buffer, and acknowledges the last of that 40 ms later.
func TestAPeerThatReadsNothingIsNoSlowLink(t *testing.T) {
	t.Parallel()
	for range 50 { // a busy host can miss the moment
		if takenForASlowLink(t, 200*time.Millisecond, func(net.Listener, syscall.RawConn) {}) {
			t.Errorf("the source would keep its connections frozen for another second")
			return
		}
	}
}

// Paced segments wait in no queue of this host, so only their acknowledgements can show it.
func TestAPeerThatReadsWhatTricklesInIsASlowLink(t *testing.T) {
	t.Parallel()
	if !takenForASlowLink(t, 10*time.Second, func(l net.Listener, sender syscall.RawConn) {
		_ = sender.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, 100<<10) })
		go func() {
			if c, err := l.Accept(); err == nil {
				defer c.Close()
				_, _ = io.Copy(io.Discard, c)
			}
		}()
	}) {
		t.Error("the source would abort, and send it all again")
	}
}

func takenForASlowLink(t *testing.T, within time.Duration, prepare func(net.Listener, syscall.RawConn)) bool {
	l, err := (&net.ListenConfig{}).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	o, addr := &outgoing{}, l.Addr().String()
	c, err := o.dial(t.Context(), addr)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	socket, _ := o.sockets.Load(addr)
	to := netip.MustParseAddr("127.0.0.1")
	o.sockets.Store(netip.AddrPortFrom(to, wire.Port).String(), socket)
	prepare(l, socket.(syscall.RawConn))

	ctx, cancel := context.WithTimeout(t.Context(), within)
	defer cancel()
	go func() { _, _ = c.Write(make([]byte, 1<<20)) }() // until it is closed
	for looks, isSlow := time.Tick(wire.LookInterval), o.watchLink(to); ; {
		select {
		case <-ctx.Done():
			return false
		case <-looks:
			if isSlow() {
				return true
			}
		}
	}
}
