package sim

import (
	"errors"
	"slices"
	"strconv"
	"time"

	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// This is the store's side of failover.Request.

var (
	errUnavailable = errors.New("the store did not answer")
	errConflict    = errors.New("the store has changed")
	errRestoring   = errors.New("the store has lost its contents")
	errDead        = errors.New("the fleet has declared this gateway dead")
)

// call runs f in the store, and then done. After errUnavailable it may have run, or may yet.
func (p *process) call(f func(*store) error, done func(error)) {
	p.callStore(p.later, p.reachesStore(), p.storeBackAt()-p.now, f, done)
}

func (w *world) callStore(later func(time.Duration, func()), reaches bool, backIn time.Duration, f func(*store) error, done func(error)) {
	err := errUnavailable
	delay, wait := w.between(0, w.latency), 2*w.latency
	if w.chance(w.ambiguity) {
		delay = w.between(0, 200*ms)
	}
	if reaches {
		w.after(delay, func() { err = f(w.store) })
	} else {
		wait += min(backIn, w.between(0, requestTimeout))
	}
	later(wait, func() {
		if !errors.Is(err, errUnavailable) && !w.chance(w.ambiguity) {
			done(err)
			return
		}
		w.activity[StoreFailures]++
		later(w.between(0, 50*ms), func() { done(errUnavailable) })
	})
}

// A registration is a gateway's records as it last saw them. Every write is conditional on that.
type registration struct {
	gateway                           fleet.Gateway
	gatewayRevision, holdingsRevision int64
	generation                        int
}

func (s *store) registrationOf(h *host) registration {
	return registration{s.gateway(h.machine), s.gatewayRevision[h.label], s.holdingsRevision[h.self], s.generation}
}

func (s *store) serve(h *host, request failover.Request, t registration) (failover.Input, error) {
	if join, ok := request.(failover.Join); ok {
		return s.join(h, join)
	} else if t.generation != s.generation {
		return nil, errConflict
	}
	switch r := request.(type) {
	case failover.Check:
		if t != s.registrationOf(h) {
			return nil, errConflict
		}
	case failover.Write:
		return failover.Done{}, s.write(h, r, t)
	case failover.Acknowledge:
		if dead := s.holdingsOf(r.Owner); len(dead.Commits) > 0 {
			dead.Commits = slices.DeleteFunc(slices.Clone(dead.Commits), func(c steering.Commit) bool { return c.Target == h.self })
			s.putHoldings(dead)
		}
	case failover.DropCommits:
		s.dropCommits(r.Commits)
	}
	return failover.Done{}, nil
}

func (s *store) join(h *host, j failover.Join) (failover.Input, error) {
	g := s.gateway(h.machine)
	fresh := fleet.Gateway{Name: h.label, Peer: h.self, Mode: g.Mode, Life: fleet.Alive}
	switch {
	case j.Generation != strconv.Itoa(s.generation):
		return nil, errConflict
	case g.Incarnation > h.self.Incarnation || h.off && g.Peer != h.self:
		return nil, errConflict // a request that has outlived its host
	case (slices.Contains(g.Incarnations(), h.self) || h.joined) && g.Life != fleet.Alive:
		return nil, errDead
	case g.Peer == h.self:
	case h.joined:
		fresh.Returning, h.doomed = true, false // whatever the store said of it is lost
		s.remind(h)
		s.putGateway(fresh)
		s.putHoldings(j.Holdings)
	default:
		h.doomed = false // likewise, if that was said before it had ever joined
		s.putGateway(fresh)
	}
	return failover.Joined{Gateway: s.gateway(h.machine), Holdings: s.holdingsOf(h.self)}, nil
}

func (s *store) write(h *host, w failover.Write, t registration) error {
	if t != s.registrationOf(h) || w.Census != 0 && s.successionRevision > w.Census {
		return errConflict
	}
	if w.Gateway != nil && t.gateway.Returning && !w.Gateway.Returning && s.stage != fleet.Whole {
		h.mayLoseTheStoreAgain()
	}
	if w.Gateway != nil {
		s.putGateway(*w.Gateway)
	}
	s.putHoldings(w.Holdings)
	return nil
}
