package front

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"sync"

	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/fleet"
)

// progress is this front's answer to barriers.
type progress struct {
	changed chan struct{}

	mu     sync.Mutex
	answer store.Progress
}

func newProgress() *progress { return &progress{changed: make(chan struct{}, 1)} }

// setReached takes the owners in the front's table, and its members, as they are at r, or later.
func (p *progress) setReached(r store.Revision, owners func() map[netip.Addr]bool, members fleet.Members) {
	owners = sync.OnceValue(owners)
	var steered []netip.Addr
	for _, g := range members.Gateways {
		if g.Mode != fleet.Serving && owners()[g.Addr] {
			steered = append(steered, g.Addr)
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.answer.Reached, p.answer.Steered = r, steered
	p.wake()
}

func (p *progress) setUnheard(fronts []string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !slices.Equal(p.answer.Unheard, fronts) {
		p.answer.Unheard = fronts
		p.wake()
	}
}

func (p *progress) wake() {
	select {
	case p.changed <- struct{}{}:
	default:
	}
}

func (p *progress) get() store.Progress {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.answer
}

// report writes each change to the store, until ctx ends.
func (p *progress) report(ctx context.Context, s *store.Store, front string) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-p.changed:
		}
		_ = store.Retry(ctx, func() error {
			answer := p.get()
			if answer.Reached.Number == 0 {
				return nil
			}
			if err := s.ReportProgress(ctx, front, answer); !errors.Is(err, store.ErrLost) {
				return err
			}
			return nil
		})
	}
}
