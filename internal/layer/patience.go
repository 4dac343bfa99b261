package layer

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"sync/atomic"
	"time"

	"github.com/tidewater/relay"
)

const (
	// DefaultTimeout is how long a handshake may take while it is in nobody's way.
	DefaultTimeout = 2 * time.Minute
	// defaultStall is how long a page may make no progress. A steady reader shows none until it has freed much of its buffer.
	defaultStall = 15 * time.Minute
	// grace is how long it may be in the way: of its worker's exit, of Close, or of other clients. A drain sets its own limit, except for a page.
	// Only other clients hurry one that is out of reach.
	// After an outage of 6 s, TCP does not try again until 12.6 s have passed.
	grace = 15 * time.Second
	// maxEarned is how much of its time in an exit's way a handshake can win back, by getting a step further.
	maxEarned = 10 * time.Second
	// lookInterval is the most that a pause of this process counts for.
	lookInterval = time.Second
)

var (
	errTimeout  = fmt.Errorf("it took too long: %w", os.ErrDeadlineExceeded)
	errInTheWay = errors.New("it was holding up a drain, or its listener's Close")
	errOverdue  = errors.New("a drain has reached its limit")
	errCrowded  = errors.New("it was slow, and too many others were waiting")
)

// A Tab tells a listener which part of a handshake's time the client owes. That is all
// of it, until the application answers a request by itself.
type Tab struct {
	serving, progressed atomic.Bool
	steps               atomic.Uint64 // of a page; zero if there is none
	waits               atomic.Int32
}

type tabKey struct{}

// TabOf returns the Tab of the handshake that was given ctx.
func TabOf(ctx context.Context) *Tab { return ctx.Value(tabKey{}).(*Tab) }

// Serve calls answer, whose time the client does not owe, except in Wait.
func (t *Tab) Serve(answer func()) {
	t.steps.Add(1)
	t.serving.Store(true)
	defer t.serving.Store(false)
	defer t.progressed.Store(true)
	answer()
}

// Wait calls f, which waits for the client.
func (t *Tab) Wait(f func()) {
	t.waits.Add(1)
	defer t.waits.Add(-1)
	f()
}

// Progress notes that the client has taken part of an answer.
func (t *Tab) Progress() {
	if t.serving.Load() {
		t.steps.Add(1)
		t.progressed.Store(true)
	}
}

func (t *Tab) settled() bool {
	return t.progressed.Swap(false) || t.serving.Load() && t.waits.Load() == 0
}

// await returns nil once done is closed, or else why to give up on c's handshake.
func (l *listener) await(c relay.Conn, tab *Tab, closing, overdue, done <-chan struct{}) error {
	if closing == nil {
		closing = l.closing.Done()
	}
	base, interval := Base(c), min(lookInterval, l.protocol.Timeout)
	var age, stalled, sinceClose, excused, sparedUntil time.Duration
	var progress, delivered uint64
	var hurried bool // by a drain's limit
	for {
		select {
		case <-done:
			return nil
		case <-closing:
			if closing = nil; base.GiveBackIfSilent() {
				return net.ErrClosed
			}
			continue
		case <-overdue:
			if overdue, sparedUntil, hurried = nil, 0, true; tab.steps.Load() > 0 { // a page is no handshake
				continue
			} else if base.GiveBackIfSilent() {
				return net.ErrClosed
			}
			return errOverdue
		case <-time.After(interval):
		}
		if age += interval; closing == nil {
			sinceClose += interval
		}
		heldUp, settled := base.HeldUp(), tab.settled()
		if settled || tab.steps.Load() == 0 && base.Awaited() {
			excused = heldUp
		} else if now := base.Delivered(); now != delivered { // bytes that only trickle in draw no answer
			delivered, excused = now, max(excused, min(heldUp, maxEarned))
		}
		// The delay may be this host's. TCP doubles its wait at each try, so the client's next may come as long again after a cut.
		if !hurried && (heldUp > excused || sinceClose > 0) {
			if d := base.Unheard(); d > 0 && d < l.protocol.Timeout {
				sparedUntil = age + d + grace
			}
		}
		stalled += interval
		if steps := tab.steps.Load(); steps > 0 {
			if now := steps + base.Delivered(); now != progress {
				progress, stalled = now, 0
			}
		}
		switch {
		case progress == 0 && age >= l.protocol.Timeout, stalled >= l.stall:
			return errTimeout
		case sinceClose > 0 && base.Silent(): // any other may have had its first message acknowledged
			return net.ErrClosed
		case heldUp > 0 && base.GiveBackIfSilent():
			return net.ErrClosed
		case age >= sparedUntil && (heldUp-excused >= grace || sinceClose >= grace && !settled):
			return errInTheWay
		case age >= grace && l.handshakes.Load() > maxHandshakes/2:
			return errCrowded
		}
	}
}
