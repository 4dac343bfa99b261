package failover

import (
	"slices"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// A grace period counts only time in which nobody had a sign of the gateway, and those who might have had one could have said so.
//
// A lease in the store cannot date a sign: it outlives its daemon, and an election renews it. So a sign is a write.

// A Sighting is an agent's latest word that an unheard gateway lives: its own, or that of a witness to whom a client proved it.
type Sighting struct {
	Of, By   string
	Revision int64
}

// askedAgents is how many agents must all be away for a front to take it that none is left to speak.
const askedAgents = 16

// AskAbout returns the gateways whose agents' presence bears on the accused.
func (h Hearing) AskAbout(m fleet.Members, accused []fleet.Gateway) []fleet.Gateway {
	asked := slices.Concat(accused, survivors(m))
	for _, g := range m.Gateways {
		if slices.Contains(h.witnesses, g.Name) && !slices.Contains(asked, g) {
			asked = append(asked, g)
		}
	}
	return asked
}

// survivors returns some of the gateways that could be successors.
func survivors(m fleet.Members) (some []fleet.Gateway) {
	for _, g := range m.Gateways {
		if mayWitness(g) && len(some) < askedAgents {
			some = append(some, g)
		}
	}
	return some
}

func mayWitness(g fleet.Gateway) bool {
	return !g.Down() && g.Mode != fleet.Drained && g.Incarnation != fleet.NeverBooted
}

// nobodyCanSpeak reports whether other gateways survive, and none has an agent.
func (e Evidence) nobodyCanSpeak(m fleet.Members) bool {
	some := survivors(m)
	return len(some) > 0 && !slices.ContainsFunc(some, func(g fleet.Gateway) bool { return !slices.Contains(e.Away, g.Name) })
}

// heedSightings starts the grace period again at each new sighting, and while a witness cannot tell of one.
func (s *gate) heedSightings(g fleet.Gateway, m fleet.Members, e Evidence, mute func(fleet.Gateway) bool) (witnesses []string) {
	var latest int64
	var muted bool
	for _, seen := range e.Sightings {
		if seen.Of != g.Name || g.Unheard == 0 || seen.Revision <= g.Unheard {
			continue
		}
		latest = max(latest, seen.Revision)
		if by, known := m.Named(seen.By); known && mayWitness(by) {
			witnesses, muted = append(witnesses, by.Name), muted || mute(by)
		}
	}
	if latest > s.sighted || muted {
		s.sighted = latest
		s.startGrace()
	}
	return witnesses
}

func (s *gate) startGrace() { s.graced, s.unreported, s.heardBy = 0, 0, nil }

// heedFronts notes which other fronts may hear a gateway that this one does not. Each counts
// its own grace period, but its report goes with it when it is lost or drained.
func (s *gate) heedFronts(g fleet.Gateway, m fleet.Members, h Hearing, e Evidence) {
	if s.missed <= 2*rounds(UnheardAfter) { // the others may be about to miss it too
		return
	}
	var hearing []string
	if e.Fronts == nil {
		if g.Mode != fleet.Drained { // for which no evidence is read
			s.unreported = s.graced
		}
		for _, f := range m.Fronts {
			if f.Mode != fleet.Drained && !slices.Contains(h.Lost, f.Name) {
				hearing = append(hearing, f.Name)
			}
		}
	} else if g.Unheard == 0 {
		hearing = slices.DeleteFunc(e.Hearing(g.Peer), func(name string) bool { return h.areLeftOver(e, []string{name}) })
	}
	for _, name := range hearing {
		if s.heardBy == nil {
			s.heardBy = map[string]int{}
		}
		s.heardBy[name] = s.graced - rounds(UnheardAfter)*int(h.Pace) // it takes that long to miss either
	}
}

// heedCounts puts a front's own count in place of a guess. One that was read before may be older than that guess.
func (s *gate) heedCounts(p steering.Peer, e Evidence) {
	for name, at := range s.heardBy {
		if e.Fronts[name] == nil {
			continue
		}
		for _, c := range e.Fronts[name].Counts {
			if c.Of != p || c.Graced == s.counts[name] {
				continue
			}
			if s.counts == nil {
				s.counts = map[string]int{}
			}
			s.counts[name], s.heardBy[name] = c.Graced, min(at, s.graced-c.Graced)
		}
	}
}

// stillCounting returns the fronts by whose count the grace period is not over.
func (s *gate) stillCounting(grace int) (fronts []string) {
	for name, at := range s.heardBy {
		if s.graced-at <= grace*int(Usual) {
			fronts = append(fronts, name)
		}
	}
	slices.Sort(fronts)
	return fronts
}

// lacksAny reports whether one of those fronts has no report, and so cannot speak for itself.
// One that is drained keeps its own count, and its word that p is overdue is better than this front's guess.
func (e Evidence) lacksAny(fronts []string, p steering.Peer) bool {
	return slices.ContainsFunc(fronts, func(name string) bool {
		return e.Fronts[name] == nil && !slices.Contains(e.Drained[name].Overdue, p)
	})
}
