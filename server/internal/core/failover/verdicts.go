package failover

import (
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/placement"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// Evidence is what the store knows, at one revision, of who is still there.
type Evidence struct {
	Generation string // of the store
	Revision   int64
	// Fronts has an entry for each front that is not drained. It is nil unless
	// that front's daemon is in touch with the store.
	Fronts    map[string]*Report
	Present   []string   // of the gateways asked about, those whose agents are in touch with the store, or that a client has proved to be serving
	Hearsay   []string   // those that seem to be serving, by a sign that anybody can forge
	Away      []string   // those asked about that are not Present
	Sightings []Sighting // of the unheard among them

	Drained map[string]Report // of the drained fronts that are in touch with the store
}

// A Sign is what a successor sees of an unheard gateway's still serving its clients.
type Sign uint32

// The signs, weakest first. Anybody can forge all but the last, so those are hearsay.
const (
	Progress Sign = iota + 1 // a client's acknowledgements move on
	Answered                 // a client seems to answer a challenge
	Proof                    // its answers are right
)

// A Verdict changes a gateway's record, provided that it is still From.
type Verdict struct{ From, To fleet.Gateway }

// Accused returns the gateways on which this front may have a verdict, now or when a grace period ends.
// While there are none, it need not read the evidence.
func Accused(m fleet.Members, h Hearing) []fleet.Gateway {
	alone := Evidence{Revision: 1, Fronts: map[string]*Report{"": &h.Report}}
	var accused []fleet.Gateway
	for i, g := range m.Gateways {
		if g.Life == fleet.Dying || g.Life == fleet.Alive && g.Unheard != 0 || len(Verdicts(m.Gateways[i:i+1], h, alone)) > 0 {
			accused = append(accused, g)
		}
	}
	return accused
}

// Verdicts returns the changes that a front should make, given what it has heard itself.
func Verdicts(gateways []fleet.Gateway, h Hearing, e Evidence) (verdicts []Verdict) {
	for _, g := range gateways {
		next := g
		switch {
		case g.Life == fleet.Dying && slices.Contains(h.Fenced, g.Peer) && e.confirmed(g.Peer, fenced, h.wards[g.Peer]):
			next.Life = fleet.Dead
		case g.Life != fleet.Alive:
		case g.Unheard == 0 && len(e.Absent()) < len(e.Fronts) && h.areLeftOver(e, e.Hearing(g.Peer)):
			// This can be undone, so it does not wait for the fronts that cannot be asked.
			next.Unheard, next.Returning, next.OnlyBypassed = e.Revision, false, false
		case g.Unheard == 0:
		case slices.Contains(h.Heard, g.Peer):
			next.Unheard, next.Returning = 0, true
		case slices.Contains(h.Recent, g.Peer):
		case e.lacksAny(h.counting[g.Peer], g.Peer):
		case h.hasHearsay(e, g) && !slices.Contains(h.Disbelieved, g.Peer):
		case slices.Contains(h.Overdue, g.Peer) && e.confirmed(g.Peer, overdue, h.wards[g.Peer]) && !slices.Contains(e.Present, g.Name):
			next.Life = fleet.Dying
		}
		if next != g {
			verdicts = append(verdicts, Verdict{g, next})
		}
	}
	return verdicts
}

// recordingFronts is how many fronts store a verdict as soon as they reach it. Forty would only void one another's writes.
const recordingFronts = placement.PlanningFronts

// A Recorder says which of its verdicts a front should store now. The first few that have
// reports do so at once. Any other waits for two rounds, for it may be alone in reaching one.
type Recorder struct {
	since map[fleet.Gateway]time.Duration // when it first had a verdict on each record
}

// Due takes all the verdicts of the named front.
func (r *Recorder) Due(now time.Duration, front string, e Evidence, verdicts []Verdict) (due []Verdict) {
	first := slices.Index(e.where(func(r *Report) bool { return r != nil }), front) < recordingFronts
	before := r.since
	r.since = make(map[fleet.Gateway]time.Duration, len(verdicts))
	for _, v := range verdicts {
		since, known := before[v.From]
		if !known {
			since = now
		}
		if r.since[v.From] = since; first || now >= since+2*Round {
			due = append(due, v)
		}
	}
	return due
}

func overdue(r *Report) []steering.Peer { return r.Overdue }
func fenced(r *Report) []steering.Peer  { return r.Fenced }

// confirmed reports whether every front that is not drained or passed over lists p, or is one of the wards whose kernels confirm it.
func (e Evidence) confirmed(p steering.Peer, list func(*Report) []steering.Peer, wards []string) bool {
	awaited := e.awaited(func(r *Report) bool { return !slices.Contains(list(r), p) })
	return !slices.ContainsFunc(awaited, func(name string) bool { return !slices.Contains(wards, name) })
}

// awaited returns the fronts whose reports match, and those that have none and are not passed over.
func (e Evidence) awaited(match func(*Report) bool) []string {
	return slices.DeleteFunc(e.where(func(r *Report) bool { return r == nil || match(r) }), e.PassesOver)
}

// Absent returns the fronts that cannot be asked.
func (e Evidence) Absent() []string { return e.where(func(r *Report) bool { return r == nil }) }

// Hearing returns the fronts that have not found p silent. One that is unsure gives way
// to one that has, for a daemon that keeps restarting would never be sure.
func (e Evidence) Hearing(p steering.Peer) []string {
	silent := func(r *Report) bool { return r != nil && slices.Contains(r.Silent, p) }
	missed := len(e.where(silent)) > 0
	return e.where(func(r *Report) bool { return r != nil && !silent(r) && (!missed || !slices.Contains(r.Unsure, p)) })
}

func (e Evidence) where(match func(*Report) bool) (fronts []string) {
	for name, r := range e.Fronts {
		if match(r) {
			fronts = append(fronts, name)
		}
	}
	slices.Sort(fronts)
	return fronts
}

// Unready returns the fronts that cannot confirm a death: the absent that are heard, and those whose daemons have only just started.
func (e Evidence) Unready() []string {
	return e.awaited(func(r *Report) bool { return len(r.Unsure) > 0 })
}

// Missing returns the fronts that say that they have found p silent. One that has no report says nothing.
func (e Evidence) Missing(p steering.Peer) []string {
	fronts := e.where(func(r *Report) bool { return r != nil && slices.Contains(r.Silent, p) })
	for name, r := range e.Drained {
		if slices.Contains(r.Silent, p) {
			fronts = append(fronts, name)
		}
	}
	return fronts
}
