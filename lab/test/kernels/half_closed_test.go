package kernels

import (
	"bytes"
	"context"
	"io"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/lab/labtest"
)

// sipEvery is short of the minute for which a server lingers, if its client takes nothing.
const sipEvery = 45 * time.Second

// withHalfClosed keeps clients half closed, and behind in their reading, during one move.
// An emulated move can outlast a server's linger, so they take a little now and then.
func withHalfClosed(t *testing.T, f *labtest.Fleet, move func()) {
	var reading sync.WaitGroup
	defer reading.Wait()
	moving, moved := context.WithCancel(t.Context())
	defer moved()
	for _, w := range dialWaiters(t, f, backlog) {
		check(t, w.CloseWrite())
		reading.Go(func() { w.stayBehind(moving) })
	}
	move()
}

func (w waiter) stayBehind(moving context.Context) {
	for {
		select {
		case <-time.After(sipEvery):
			w.unread = w.unread[w.sip(moving):]
			w.t.Logf("the move is slow, so client %v has read some", w.LocalAddr())
		case <-moving.Done():
			if len(w.unread) < backlog && w.received() >= backlog {
				w.t.Errorf("client %v caught up before the move had ended, so it may never have moved", w.LocalAddr())
			}
			w.readToEnd()
			return
		}
	}
}

// sip reads until the server has sent more, and returns how much that took.
func (w waiter) sip(ctx context.Context) (taken int) {
	_ = w.SetDeadline(time.Now().Add(patience)) // a closed socket fails the read too
	_ = w.SetReadBuffer(8 << 10)                // or it would take a whole window
	for had, part := w.received(), make([]byte, 4<<10); w.received() == had && ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		n, err := io.ReadFull(w, part)
		if err != nil || !bytes.HasPrefix(w.unread[taken:], part) {
			w.t.Errorf("client %v got %d bytes that are not the next that it sent: %v", w.LocalAddr(), n, err)
			break
		}
		taken += n
	}
	return taken
}

// received counts the bytes that the client's kernel has taken.
func (w waiter) received() (n uint64) {
	raw, _ := w.SyscallConn() // fails only for a nil connection
	_ = raw.Control(func(fd uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			n = info.Bytes_received
		}
	})
	return n
}
