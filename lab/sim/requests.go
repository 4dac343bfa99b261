package sim

import (
	"errors"
	"slices"
	"strconv"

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
	err := errUnavailable
	delay, wait := p.between(0, p.latency), 2*p.latency
	if p.chance(p.ambiguity) {
		delay = p.between(0, 200*ms)
	}
	if p.reachesStore() {
		p.after(delay, func() { err = f(p.store) })
	} else {
		wait += min(p.storeBackAt()-p.now, p.between(0, requestTimeout))
	}
	p.later(wait, func() {
		if !errors.Is(err, errUnavailable) && !p.chance(p.ambiguity) {
			done(err)
			return
		}
		p.activity[StoreFailures]++
		p.later(p.between(0, 50*ms), func() { done(errUnavailable) })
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
	case failover.ReadCensus:
		if s.stage == fleet.Restoring && len(s.members.Skipped()) == 0 {
			return nil, errRestoring
		}
		return r.Answer(s.census(), s.revision), nil
	case failover.ReadFailed:
		c := s.census()
		c.Holdings = slices.DeleteFunc(slices.Clone(c.Holdings), func(h steering.Holdings) bool {
			g, _ := c.Members.At(h.Owner.Addr)
			return g.Unheard == 0 && g.Bypassed == 0 && !c.Members.IsDead(h.Owner)
		})
		return failover.Looked{Census: c}, nil
	case failover.Forget:
		s.forget(r.Owner)
	case failover.Acknowledge:
		if dead := s.holdingsOf(r.Owner); len(dead.Commits) > 0 {
			dead.Commits = slices.DeleteFunc(slices.Clone(dead.Commits), func(c steering.Commit) bool { return c.Target == h.self })
			s.putHoldings(dead)
		}
	case failover.DropCommits:
		s.putCommits(slices.DeleteFunc(slices.Clone(s.members.Commits), func(c steering.Commit) bool { return slices.Contains(r.Commits, c) }))
	case failover.Bypass:
		if s.gateway(s.machineAt(r.From.Addr)) != r.From {
			return nil, errConflict
		}
		s.activity[Bypasses]++
		s.putGateway(r.To)
	case failover.EndAdoption:
		s.endAdoption()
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
	rivals := s.successionRevision
	if w.Share {
		rivals = s.standInRevision
	}
	if t != s.registrationOf(h) || w.Census != 0 && rivals > w.Census {
		return errConflict
	}
	if w.Gateway != nil && t.gateway.Returning && !w.Gateway.Returning && s.stage != fleet.Whole {
		h.mayLoseTheStoreAgain()
	}
	if w.Gateway != nil {
		s.putGateway(*w.Gateway)
	}
	if s.putHoldings(w.Holdings); w.Census != 0 {
		if s.successionRevision = s.revision; !w.Share {
			s.standInRevision = s.revision
		}
		s.activity[Inheritances]++
	}
	return nil
}
