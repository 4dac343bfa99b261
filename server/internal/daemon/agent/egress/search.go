package egress

import (
	"context"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/daemon/agent/host"
)

const (
	// A search pauses after each row, since all of a gateway's successors ask a backend at once. It also pauses after each batch.
	searchPause = 50 * time.Millisecond
	searchBatch = 500

	maxSearchedBackends = 4096
)

// A Searcher tells backends of the legs that a dead gateway has left them. An idle one would
// otherwise stay open for good. Nobody knows their tuples, but a bucket has only so many, so it tries them all.
// A backend answers for one that it has, and that draws a reset like any other packet for a dead connection.
type Searcher struct {
	layout steering.Layout
	egress host.Egress
	fleet  Fleet
	wake   chan struct{}

	inherited map[steering.Bucket]bool // and still quiet. Only Plan uses it

	mu       sync.Mutex
	backends map[netip.AddrPort]bool // this gateway's own, which are presumably the dead one's too
	due      []steering.Bucket
}

// NewSearcher returns one that knows of no backend yet.
func NewSearcher(layout steering.Layout, egress host.Egress, fleet Fleet) *Searcher {
	return &Searcher{layout: layout, egress: egress, fleet: fleet, wake: make(chan struct{}, 1), inherited: map[steering.Bucket]bool{}, backends: map[netip.AddrPort]bool{}}
}

// NoteLegs learns the backends.
func (s *Searcher) NoteLegs(legs ...handoff.Leg) {
	for _, leg := range legs {
		s.mu.Lock()
		if len(s.backends) == maxSearchedBackends {
			clear(s.backends) // those that are still in use come back
		}
		s.backends[leg.Flow.Client] = true
		s.mu.Unlock()
	}
}

// Plan comes before a bucket's route changes from was. A bucket that came by no handoff is searched once it is not quiet.
func (s *Searcher) Plan(a handoff.SetBucket, was steering.Route) {
	if len(s.layout.Egress) == 0 || a.Route.Kind != steering.Local {
		return
	}
	if was.Kind != steering.Local && was.Kind != steering.InHandoff || was.Quiet && s.isDown(was.Peer) {
		s.inherited[a.Bucket] = true
	}
	if s.inherited[a.Bucket] && !a.Route.Quiet {
		delete(s.inherited, a.Bucket)
		s.mu.Lock()
		s.due = append(s.due, a.Bucket)
		s.mu.Unlock()
		select {
		case s.wake <- struct{}{}:
		default:
		}
	}
}

// isDown tells of a quiet bucket that another agent inherited.
func (s *Searcher) isDown(holder netip.Addr) bool {
	g, found := s.fleet().At(holder)
	return found && g.Down()
}

// Run searches until ctx ends.
func (s *Searcher) Run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.wake:
		}
		if !pauseSearch(ctx) { // for the rest of those buckets
			return
		}
		s.mu.Lock()
		buckets, backends := s.due, slices.Collect(maps.Keys(s.backends))
		s.due = nil
		s.mu.Unlock()
		s.search(ctx, buckets, backends)
	}
}

func (s *Searcher) search(ctx context.Context, buckets []steering.Bucket, backends []netip.AddrPort) {
	for row := 0; len(buckets) > 0 && len(backends) > 0 && pauseSearch(ctx); row++ {
		backends = slices.DeleteFunc(backends, func(b netip.AddrPort) bool { return row >= s.layout.Rows(b.Addr()) })
		for i := range len(buckets) * len(backends) {
			// The gate refuses it if the tuple is in use, or the bucket has left.
			_ = s.egress.Search(s.layout.Leg(buckets[i/len(backends)], backends[i%len(backends)], row))
			if (i+1)%searchBatch == 0 && !pauseSearch(ctx) {
				return
			}
		}
	}
}

func pauseSearch(ctx context.Context) (goOn bool) {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(searchPause):
		return true
	}
}
