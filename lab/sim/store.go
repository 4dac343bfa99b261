package sim

import (
	"net/netip"
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/placement"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/core/version"
	"github.com/tidewater/relay/server/internal/testkit/trace"
)

const (
	presenceTTL    = 3 * time.Second
	requestTimeout = time.Second
)

// A store is etcd as server/internal/control/store uses it. Its lists are replaced and never
// changed, so a reader may keep them.
type store struct {
	*world
	revision  int64
	members   fleet.Members
	holdings  []steering.Holdings
	reports   []report // by front
	downUntil time.Duration

	generation int // one more each time that it is wiped
	stage      fleet.Stage
	floor      steering.Epoch
	steered    map[steering.Bucket]netip.Addr // to the skipped

	// When each key was last written.
	gatewayRevision    map[string]int64
	holdingsRevision   map[steering.Peer]int64
	successionRevision int64
	stageRevision      int64
	reportRevision     int64

	token     *failover.Plan // whose shares may be stored
	settledAt int64
}

func (w *world) openStore() {
	s := &store{world: w, generation: 1, reports: make([]report, len(w.fronts)), gatewayRevision: map[string]int64{}, holdingsRevision: map[steering.Peer]int64{}}
	if w.store = s; w.Seed%8 != 0 { // the rest wait as if for old gates
		s.members.Versions = version.Newest()
	}
	for _, f := range w.fronts {
		s.members.Fronts = append(s.members.Fronts, fleet.Front{Name: f.String(), Addr: f.addr(), Mode: fleet.Serving})
	}
	var owners []steering.Peer
	for _, m := range w.machines {
		owner := steering.Peer{Addr: m.addr, Incarnation: firstIncarnation}
		owners = append(owners, owner)
		s.members.Gateways = append(s.members.Gateways, fleet.Gateway{Name: m.label, Peer: owner, Mode: fleet.Serving, Life: fleet.Alive})
	}
	w.deal = placement.Deal(w.layout.Buckets, owners)
	for _, h := range w.deal {
		s.putHoldings(h)
	}
	for _, f := range w.fronts {
		f.see(s.members)
	}
}

func (s *store) gateway(m *machine) fleet.Gateway {
	g, _ := s.members.Named(m.label)
	return g
}

func (s *store) putGateway(g fleet.Gateway) {
	s.logf("store: %s.%d is %s and %s (unheard=%d returning=%t)", g.Name, g.Incarnation, g.Life, g.Mode, g.Unheard, g.Returning)
	s.revision++
	s.gatewayRevision[g.Name] = s.revision
	s.members.Gateways = slices.Clone(s.members.Gateways)
	s.members.Gateways[slices.IndexFunc(s.members.Gateways, func(old fleet.Gateway) bool { return old.Name == g.Name })] = g
	for _, f := range s.fronts {
		f.notify(steering.Holdings{}, s.revision)
	}
	s.notifyMembers()
}

func (s *store) putCommits(all []steering.Commit) {
	s.logf("store: drains have left %v", all)
	s.revision++
	s.members.Commits = all
	for _, f := range s.fronts {
		f.notify(steering.Holdings{}, s.revision)
	}
}

// addCommits is for a drain that leaves some, and for a front that remembers some.
func (s *store) addCommits(commits []steering.Commit) {
	for _, c := range commits {
		if !slices.Contains(s.members.Commits, c) {
			s.putCommits(append(slices.Clip(s.members.Commits), c))
		}
	}
}

func (s *store) notifyMembers() {
	for _, h := range s.running() {
		h.agent.member.watch()
	}
}

func (s *store) holdingsOf(owner steering.Peer) steering.Holdings {
	if i := slices.IndexFunc(s.holdings, func(h steering.Holdings) bool { return h.Owner == owner }); i >= 0 {
		return s.holdings[i]
	}
	return steering.Holdings{Owner: owner}
}

func (s *store) putHoldings(h steering.Holdings) {
	if s.tracing() {
		s.logf("store: %s", trace.Describe(h))
	}
	s.forget(h.Owner)
	s.holdings, s.holdingsRevision[h.Owner] = append(s.holdings, h), s.revision
	for _, f := range s.fronts {
		f.notify(h, s.revision)
	}
}

func (s *store) forget(owner steering.Peer) {
	s.revision++
	s.holdings = slices.DeleteFunc(slices.Clone(s.holdings), func(h steering.Holdings) bool { return h.Owner == owner })
	delete(s.holdingsRevision, owner)
}

func (s *store) census() placement.Census {
	return placement.Census{Members: s.members, Present: s.present(), Holdings: s.holdings, Floor: s.floor, Steered: s.steered, Adopting: s.stage != fleet.Whole}
}

func (s *store) present() (names []string) {
	for _, m := range s.machines {
		if s.now < m.presentUntil {
			names = append(names, m.label)
		}
	}
	return names
}
