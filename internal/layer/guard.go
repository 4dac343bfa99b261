package layer

import (
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/internal/scratch"
)

const (
	open int32 = iota
	closed
	handedOff
)

// A Guard orders a layer's reads and writes with its Handoff, so that the
// saved state accounts for every byte that the layer ever read or wrote.
//
// A layer holds Reading or Writing for the whole of a call, and checks Spent
// once it has the lock. Reading is taken before Writing.
type Guard struct {
	Reading, Writing sync.Mutex

	life atomic.Int32
}

// Spent reports whether Close or Handoff has begun.
func (g *Guard) Spent() bool { return g.life.Load() != open }

// Handoff waits for the Write in progress, turns all later calls away, and
// hands inner off with what save returns, which it takes over. save runs with both locks held. If
// it fails, there is nothing to carry on with anywhere, so inner is closed.
func (g *Guard) Handoff(inner relay.Conn, save func() ([]byte, error)) error {
	if !g.life.CompareAndSwap(open, handedOff) {
		return net.ErrClosed
	}
	g.interruptReader(inner)
	defer g.Reading.Unlock()
	g.Writing.Lock()
	defer g.Writing.Unlock()

	state, err := save()
	if err == nil {
		err = inner.Handoff(state)
		scratch.Put(state)
	}
	if err != nil {
		defer inner.Stay()() // it was broken already, so its end is no reason to stop a drain
		_ = inner.Close()
	}
	return err
}

// interruptReader takes Reading from a Read that may be blocked.
func (g *Guard) interruptReader(inner relay.Conn) {
	if g.Reading.TryLock() {
		return
	}
	_ = inner.SetReadDeadline(time.Unix(1, 0))
	g.Reading.Lock()
	_ = inner.SetReadDeadline(time.Time{})
}

// Close closes inner, unless it has been handed off. First it runs farewell
// with Writing held, under a deadline. That reports whether the client's input had ended all writes.
func (g *Guard) Close(inner relay.Conn, farewell func() (broken bool)) error {
	if !g.life.CompareAndSwap(open, closed) {
		if g.life.Load() == handedOff {
			return nil
		}
		return net.ErrClosed
	}
	var broken bool
	if g.LastWords(inner, func() { broken = farewell() }); broken {
		defer inner.Stay()() // a client can bring that about, and must not stop a drain by it
	}
	return inner.Close()
}

// lastWordsTimeout bounds the wait for a peer that does not read.
const lastWordsTimeout = time.Second

// LastWords runs say with Writing held, on a connection that is ending. A blocked Write
// fails after a second, and what say could not send by then follows in the background.
// If what blocks either is the backlog that a move has left, it joins that at once.
func (g *Guard) LastWords(inner relay.Conn, say func()) {
	Base(inner).Hurry()
	// A timer, because whoever has the lock may yet change the deadline.
	deadline := time.Now().Add(lastWordsTimeout)
	timer := time.AfterFunc(lastWordsTimeout, func() { _ = inner.SetWriteDeadline(deadline) })
	defer timer.Stop()
	g.Writing.Lock()
	defer g.Writing.Unlock()
	_ = inner.SetWriteDeadline(deadline)
	say()
}

// Interrupted reports whether a failed Read may be tried again.
func Interrupted(err error) bool {
	return errors.Is(err, relay.ErrWouldBlock) || errors.Is(err, relay.ErrMoving) || errors.Is(err, os.ErrDeadlineExceeded)
}

// Moving reports whether inner.Read would return relay.ErrMoving. A layer asks
// before it serves bytes that it has buffered, so that a move does not wait for
// the application to work through them. Unlike inner.Moving, an empty Read
// respects Stay.
func Moving(inner relay.Conn) bool {
	_, err := inner.Read(nil)
	return errors.Is(err, relay.ErrMoving)
}
