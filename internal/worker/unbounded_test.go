//go:build linux && go1.25

package worker

import (
	"log/slog"
	"net"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"
)

// The clock is a fake one, so the listener has no descriptors and no goroutines.
func TestCloseWaitsForAHomeThoughAYearPasses(t *testing.T) {
	for _, waiting := range []state{queued, lent} {
		synctest.Test(t, func(t *testing.T) {
			l := newListener(Config{Logger: slog.New(slog.DiscardHandler), Linger: time.Second}, nil, &net.TCPAddr{}, nil, nil)
			l.start.Do(func() { close(l.listenClosed) })
			s := newSocket(l, -1, 1, netip.AddrPort{}, netip.AddrPort{})
			s.unread = []byte("an order")
			l.sockets[s.cookie] = s
			l.record(s, waiting)

			closed := make(chan error, 1)
			go func() { closed <- l.Close() }()
			select {
			case err := <-closed:
				t.Fatalf("in state %d, Close gave up: %v", waiting, err)
			case <-time.After(365 * 24 * time.Hour):
			}
			s.mu.Lock()
			s.enter(gone)
			s.mu.Unlock()
			if err := <-closed; err != nil {
				t.Error(err)
			}
		})
	}
}
