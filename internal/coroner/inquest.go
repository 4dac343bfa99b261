package coroner

import (
	"slices"
	"time"

	"github.com/tidewater/relay/internal/fleet"
	"github.com/tidewater/relay/internal/steering"
)

// storeSettles is how long the store must have been answering before an
// agent's absence from it means anything.
const storeSettles = 3 * time.Second

// An inquest weighs the evidence against suspects. Its zero value has not heard
// from the store, and it must be set to that whenever the store fails.
type inquest struct {
	open        bool
	since, last time.Duration
}

// verdicts returns the gateways to condemn.
func (q *inquest) verdicts(now time.Duration, m fleet.Members, e fleet.Evidence) []fleet.Gateway {
	if !q.open || now-q.last > maxLapse {
		q.open, q.since = true, now
	}
	q.last = now
	if now-q.since < storeSettles {
		return nil
	}
	var lost []fleet.Gateway
	for _, g := range m.Gateways {
		if g.Life == fleet.Alive && g.Incarnation != fleet.Unborn && isSilent(g.Peer, e) && !slices.Contains(e.Present, g.Name) {
			lost = append(lost, g)
		}
	}
	return lost
}

// isSilent reports whether every front finds p silent, and one of them can hear.
func isSilent(p steering.Peer, e fleet.Evidence) bool {
	witnessed := false
	for _, t := range e.Testimony {
		if !slices.Contains(t.Silent, p) {
			return false
		}
		witnessed = witnessed || !t.Deaf
	}
	return witnessed
}
