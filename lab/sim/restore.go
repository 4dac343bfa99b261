package sim

import (
	"net/netip"
	"slices"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/placement"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// This is restore.go of server/internal/control/store.

// wipe loses every record. The daemons at once remind it of the gateways' names, modes and incarnations, and the fronts of the commits that drains have left.
func (s *store) wipe() {
	s.activity[Wipes]++
	s.generation++
	s.stage, s.holdings, s.floor = fleet.Restoring, nil, s.frontsFloor()
	clear(s.holdingsRevision)
	clear(s.reports)
	s.token, s.settledAt, s.stageRevision = nil, 0, s.revision
	s.members.Commits, s.steered = nil, map[steering.Bucket]netip.Addr{}
	for _, f := range s.fronts {
		s.addCommits(f.members.Commits)
	}
	for _, g := range s.members.Gateways {
		missing := fleet.Gateway{Name: g.Name, Peer: g.Peer, Was: g.Was, MayBe: g.MayBe, Mode: g.Mode}.AsMissing()
		for _, f := range s.fronts {
			memory, _ := f.members.At(g.Addr)
			recalled := missing.Recalling(memory)
			missing.Was, missing.MayBe = recalled.Was, recalled.MayBe
		}
		s.putGateway(missing)
	}
	s.endRestoring(s.generation)
}

// keepDead marks as dying again a gateway that f remembers so, and that has put itself back after a wipe.
// A daemon would usually have barred it from joining. Here that always comes too late.
func (f *front) keepDead() {
	for _, m := range f.machines {
		g, h := f.store.gateway(m), m.current
		remembered := f.refused[g.Addr] == g.Peer || slices.Contains(f.barred, g.Peer)
		if remembered && g.Life == fleet.Alive && h != nil && h.self == g.Peer && h.wasBlamed {
			h.blame()
			g.Life = fleet.Dying
			f.store.putGateway(g)
		}
	}
}

// frontsFloor is what the fronts remind the store of. It knows nothing of a gateway's epochs until that is back.
func (w *world) frontsFloor() (floor steering.Epoch) {
	for _, f := range w.fronts {
		for b := range w.layout.Buckets {
			floor = max(floor, w.floorAbove(f.table[b].epoch))
		}
	}
	return floor
}

func (w *world) floorAbove(e steering.Epoch) steering.Epoch {
	return placement.Floor(e, max(w.activity[Wipes]-1, 0))
}

func (s *store) remind(h *host) {
	for _, route := range h.gate.buckets {
		s.floor = max(s.floor, s.floorAbove(route.Epoch))
	}
}

// endRestoring begins the adoption once every gateway is back or dead, and the fronts have caught up.
func (s *store) endRestoring(generation int) {
	if s.generation == generation && s.now >= s.downUntil && s.frontsHaveReached(s.revision) {
		s.skip()
	}
	switch {
	case s.generation != generation:
	case s.now < s.downUntil || len(s.members.Missing()) > 0 || !s.frontsHaveReached(s.revision):
		s.after(s.between(10*ms, 100*ms)*s.sloth, func() { s.endRestoring(generation) })
	default:
		s.logf("store: the adoption begins")
		s.stage, s.floor = fleet.Adopting, max(s.floor, s.frontsFloor())
		s.stageChanged()
	}
}

func (s *store) skip() {
	for _, g := range s.members.Skippable() {
		if !g.Skipped {
			g.Skipped = true
			s.floor = max(s.floor, s.frontsFloor()) // the fronts have said what they had
			for b, to := range s.fronts[0].table {
				if to.owner == g.Addr {
					s.steered[steering.Bucket(b)] = g.Addr
				}
			}
			s.activity[Skips]++
			s.putGateway(g)
		}
	}
}

func (s *store) endAdoption() {
	if s.stage == fleet.Adopting {
		s.logf("store: whole again")
		s.stage = fleet.Whole
		s.stageChanged()
	}
}

func (s *store) stageChanged() {
	s.revision++
	s.stageRevision = s.revision
	for _, f := range s.fronts {
		f.notify(steering.Holdings{}, s.revision)
	}
	s.notifyMembers()
}
