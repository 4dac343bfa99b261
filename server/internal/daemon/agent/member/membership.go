package member

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/kernel/tick"
)

// A Membership is the publisher's face to the other goroutines: what it last
// learned from the store, and the ways to ask it for a write.
type Membership struct {
	latest   atomic.Pointer[fleet.Members]
	changed  atomic.Pointer[chan struct{}] // closed when latest is replaced
	stored   atomic.Value                  // this gateway's fleet.Mode
	wakeUp   chan struct{}
	requests chan modeRequest

	endRetraction atomic.Pointer[context.CancelFunc]
}

type modeRequest struct {
	ctx  context.Context
	mode fleet.Mode
	done chan error
}

func NewMembership() *Membership {
	m := &Membership{wakeUp: make(chan struct{}, 1), requests: make(chan modeRequest)}
	m.latest.Store(&fleet.Members{})
	m.changed.Store(new(make(chan struct{})))
	m.stored.Store(fleet.Mode(""))
	return m
}

// All returns the fleet, which the caller must not change.
func (m *Membership) All() *fleet.Members { return m.latest.Load() }

func (m *Membership) set(latest *fleet.Members) {
	m.latest.Store(latest)
	close(*m.changed.Swap(new(make(chan struct{}))))
}

// Await returns within a pause, or sooner if there are later members than seen. It is false once ctx has ended.
func (m *Membership) Await(ctx context.Context, seen *fleet.Members, pause time.Duration) bool {
	if changed := m.changed.Load(); m.All() == seen {
		select {
		case <-ctx.Done():
		case <-*changed:
		case <-time.After(tick.Within(pause)):
		}
	}
	return ctx.Err() == nil
}

// Mode is empty until the gateway has joined.
func (m *Membership) Mode() fleet.Mode { return m.stored.Load().(fleet.Mode) }

// Wake has the publisher bring the store up to date.
func (m *Membership) Wake() {
	select {
	case m.wakeUp <- struct{}{}:
	default:
	}
}

func (m *Membership) setMode(ctx context.Context, mode fleet.Mode) error {
	if end := m.endRetraction.Swap(nil); end != nil {
		(*end)()
	}
	return m.write(ctx, mode)
}

// retract takes back a failed drain's mark, which may have been stored or be on its way. It goes on until that is done, or a mode is set.
func (m *Membership) retract(ctx context.Context) {
	ctx, end := context.WithCancel(ctx)
	m.endRetraction.Store(&end)
	go func() {
		defer end()
		_ = m.write(ctx, fleet.Draining) // the publisher logs its trouble
	}()
}

func (m *Membership) write(ctx context.Context, mode fleet.Mode) error {
	ctx, giveUp := context.WithCancel(ctx)
	defer giveUp()
	return store.Retry(ctx, func() error {
		r := modeRequest{ctx, mode, make(chan error, 1)}
		select {
		case m.requests <- r:
			err := r.await()
			if errors.Is(err, store.ErrLockedOut) || errors.Is(err, store.ErrFull) {
				giveUp()
			}
			return err
		case <-ctx.Done():
			return fmt.Errorf("the store did not answer: %w", ctx.Err())
		}
	})
}

// await gives up at a deadline, and the write may then still happen. A cancel waits, since what it does next depends on the mode.
func (r modeRequest) await() error {
	select {
	case err := <-r.done:
		return err
	case <-r.ctx.Done():
	}
	if errors.Is(r.ctx.Err(), context.DeadlineExceeded) {
		return fmt.Errorf("the store did not answer: %w", r.ctx.Err())
	}
	return <-r.done
}
