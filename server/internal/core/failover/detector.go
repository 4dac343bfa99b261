package failover

import (
	"net/netip"
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// A Detector is one front's failure detector. It counts rounds, not time, so a
// front that is paused or short of CPU is slower to accuse, never quicker.
type Detector struct {
	grace  int
	gates  map[steering.Peer]gate
	fronts otherFronts

	replies Replies
	telling map[netip.Addr]int // for how many more rounds each gate counts as one that answers questions
}

type gate struct {
	missed       int            // rounds in a row
	graced       int            // how much of its grace period has passed: the sum of each round's Pace
	putOff       int            // rounds for which hearsay alone has kept it alive, since the last proof
	refused      int            // rounds since this front, and those that it has lost, stopped vouching for it
	mark         int64          // the store's, if that has it as unheard
	marked       int            // rounds since that mark appeared
	steered      uint64         // the digest of its buckets then
	unsucceeded  int            // of those rounds, the ones before any bucket had a successor
	sighted      int64          // the revision of the latest sighting since that mark
	heardBy      map[string]int // what graced was when each other front may last have heard it
	unreported   int            // what graced was when this front last lacked the evidence
	counts       map[string]int // each front's [Count], as last read
	wards        map[string]ward
	answered     bool
	accepts      bool
	everAnswered bool
}

// An Answer is a gate's reply to a heartbeat.
type Answer struct {
	steering.Peer
	Stranger bool // it would drop what this front tunnels to it
}

// A Report is what a front tells the others, through the store.
type Report struct {
	Silent  []steering.Peer `json:",omitempty"` // for [UnheardAfter]
	Overdue []steering.Peer `json:",omitempty"` // for the grace period too
	Fenced  []steering.Peer `json:",omitempty"` // dying, and any lease from this front or the Lost has run out
	Unsure  []steering.Peer `json:",omitempty"` // they have never answered this daemon, which has only just begun to ask
	Lost    []string        `json:",omitempty"` // other fronts, for which a death need not wait
	Counts  []Count         `json:",omitempty"`
}

// A Count is how much of a grace period had passed for a front when it regained the store.
// The others had to take it that this front heard the gateway meanwhile.
type Count struct {
	Of     steering.Peer
	Graced int
}

// Equal reports whether r and other say the same.
func (r Report) Equal(other Report) bool {
	return slices.Equal(r.Silent, other.Silent) && slices.Equal(r.Overdue, other.Overdue) &&
		slices.Equal(r.Fenced, other.Fenced) && slices.Equal(r.Unsure, other.Unsure) && slices.Equal(r.Lost, other.Lost) &&
		slices.Equal(r.Counts, other.Counts)
}

// A Hearing is the outcome of a round.
type Hearing struct {
	Report
	Ping        []steering.Peer // the gates to send the next heartbeat to
	Heard       []steering.Peer // those that answered the last
	Suspects    []steering.Peer // the silent, drained or not
	Refusing    []steering.Peer // those that answer, but would drop what this front tunnels
	Recent      []steering.Peer // the overdue that no successor has had time to speak for, as far as this front has read
	Spared      []steering.Peer // those that have been silent for a grace period, and are known to have lived in it
	Disbelieved []steering.Peer // those to which hearsay gives no second grace period, or no more of it
	Unconfirmed []string        // by name, those that may have clients, and have not said that they accept it
	JustLost    []string        // the lost fronts whose reports may be left over
	Pace        Pace            // of the grace periods
	Welcome     bool            // every gate that answers accepts this front's tunnel
	Errands     []Errand
	Questions   []Question

	hearsay   []string                   // the gateways of which gates have that
	wards     map[steering.Peer][]string // the fronts whose kernels confirm the next step of each death
	witnesses []string                   // the gateways that have spoken for an unheard one
	counting  map[steering.Peer][]string // for the overdue, the fronts that may have heard them within a grace period
}

func rounds(d time.Duration) int { return int((d + Round - 1) / Round) }

// NewDetector returns a detector that allows an unheard gateway the given grace period.
func NewDetector(grace time.Duration) *Detector {
	return &Detector{grace: rounds(grace + LateAnswer)}
}

// Round takes the answers to the last heartbeats, and the evidence that the front last read of the accused.
// The front must already have stopped vouching for the gateways that m says are dying.
//
// wasDead says that a gateway which is missing from a wiped store was dead before that. It is not one of the many,
// or two such would stop every timer. But it may have booted since, so it has its grace period like any other.
//
// steered gives a digest of the buckets that the front steers to a gateway, which is zero if there are none.
func (d *Detector) Round(m fleet.Members, answers []Answer, last Evidence, wasDead func(fleet.Gateway) bool, steered func(netip.Addr) uint64) Hearing {
	if d.fronts.review(m, last) {
		for p, state := range d.gates {
			state.refused = 0
			d.gates[p] = state
		}
	}
	d.count(m, answers, steered)
	lost := func(g fleet.Gateway) bool { return d.silent(g) && (g.Incarnation != fleet.Missing || !wasDead(g)) }
	h := Hearing{Report: Report{Lost: d.fronts.lost}, JustLost: d.fronts.count(), Welcome: true, Pace: PaceOf(m, lost)}
	// One that has only just come to its notice may turn out to be silent too.
	unsure := h.Pace != PaceOf(m, func(g fleet.Gateway) bool { return lost(g) || !d.silent(g) && !d.gates[g.Peer].everAnswered })
	h.counting = map[steering.Peer][]string{}
	h.wards = map[steering.Peer][]string{}
	ofWards, ofGates := d.sortReplies()
	mute := d.cannotSpeak(last)
	deserted, anyMute := last.nobodyCanSpeak(m), slices.ContainsFunc(survivors(m), mute)
	for _, g := range m.Gateways {
		state, watched := d.gates[g.Peer]
		if watched {
			if confirming := state.tendWards(g, m, last, ofWards[g.Peer], &h); len(confirming) > 0 {
				h.wards[g.Peer] = confirming
			}
			d.gates[g.Peer] = state
		}
		switch {
		case !watched:
		case g.Life == fleet.Alive:
			if state.graced += int(h.Pace); h.Pace == Stopped || state.missed == 0 {
				state.startGrace()
			}
			h.witnesses = append(h.witnesses, state.heedSightings(g, m, last, mute)...)
			if state.heedGates(ofGates[g.Addr]) {
				h.hearsay = append(h.hearsay, g.Name)
			}
			state.heedFronts(g, m, h, last)
			if state.heedCounts(g.Peer, last); state.unreported > 0 && last.Fronts != nil {
				h.Counts = append(h.Counts, Count{g.Peer, state.unreported})
			}
			if succeeded := state.steered != 0 && steered(g.Addr) == 0; deserted && (anyMute || !succeeded) {
				state.awaitAgent(steered(g.Addr))
			}
			overdue := d.silent(g) && state.graced > d.grace*int(Usual)
			if overdue {
				h.counting[g.Peer] = state.stillCounting(d.grace)
			} else if state.sighted != 0 && state.missed > d.grace {
				h.Spared = append(h.Spared, g.Peer)
			}
			if !overdue || slices.Contains(last.Present, g.Name) {
				state.putOff = 0
			} else if h.hasHearsay(last, g) {
				state.putOff++
			}
			// The store has lost its word that it needs no hearsay, and it gets copies from every bucket, of anybody's clients.
			if state.putOff > max(d.grace, rounds(leastHearsay)) || g.Incarnation == fleet.Missing && (g.SurelyDrained() || wasDead(g)) {
				h.Disbelieved = append(h.Disbelieved, g.Peer)
			}
			d.gates[g.Peer] = state
			h.note(g, state, overdue && !unsure, state.unseen(m) || last.Fronts == nil)
		case state.refused > rounds(LeaseOver):
			h.Fenced = append(h.Fenced, g.Peer)
		}
	}
	h.Questions, d.replies = d.questions(m, h.Heard), Replies{}
	return h
}

func (h Hearing) hasHearsay(e Evidence, g fleet.Gateway) bool {
	return slices.Contains(e.Hearsay, g.Name) || slices.Contains(h.hearsay, g.Name)
}

func (d *Detector) silent(g fleet.Gateway) bool {
	return g.Life == fleet.Alive && d.gates[g.Peer].missed >= rounds(UnheardAfter)
}

func (d *Detector) count(m fleet.Members, answers []Answer, steered func(netip.Addr) uint64) {
	latest := make(map[steering.Peer]Answer, 2*len(answers))
	for _, a := range answers {
		latest[a.Peer], latest[steering.Peer{Addr: a.Addr, Incarnation: fleet.Missing}] = a, a
	}
	gates := make(map[steering.Peer]gate, len(m.Gateways))
	for _, g := range m.Gateways {
		if g.Life == fleet.Dead || g.Incarnation == fleet.NeverBooted {
			continue
		}
		state, asked := d.gates[g.Peer]
		a, answered := latest[g.Peer]
		switch state.answered = answered; {
		case g.Life == fleet.Dying:
			state.refused++
		case answered:
			state.missed, state.accepts, state.everAnswered = 0, !a.Stranger, true
		case asked:
			state.missed++
		}
		if state.marked++; g.Unheard == 0 || g.Unheard != state.mark {
			state.mark, state.marked, state.steered, state.unsucceeded, state.sighted = g.Unheard, 0, steered(g.Addr), 0, 0
		}
		if state.steered != 0 && state.steered == steered(g.Addr) {
			state.unsucceeded++
		}
		gates[g.Peer] = state
	}
	d.gates = gates
}

// unseen reports whether no successor has had time to see the gateway serving. A slow store or agent makes one late.
func (g gate) unseen(m fleet.Members) bool {
	late := min(g.unsucceeded-rounds(takeover), rounds(latestSuccessor))
	if late > 0 && NoneCanSucceed(m) {
		late = 0
	}
	return g.marked < max(rounds(ProofOver), late)+rounds(LeastSeen)
}

// awaitAgent gives the first agent that returns its time to look, and to take over if that is still to do.
func (g *gate) awaitAgent(steered uint64) {
	var spent int
	if g.steered != 0 && steered == 0 {
		spent = rounds(ProofOver) + rounds(takeover)
	}
	g.marked, g.unsucceeded = min(g.marked, spent), 0
}

func (h *Hearing) note(g fleet.Gateway, state gate, overdue, unseen bool) {
	p := g.Peer
	h.Ping = append(h.Ping, p)
	if state.answered {
		h.Heard = append(h.Heard, p)
	}
	if !state.accepts && !g.SurelyDrained() {
		h.Unconfirmed = append(h.Unconfirmed, g.Name)
	}
	if state.missed >= rounds(UnheardAfter) {
		h.Suspects = append(h.Suspects, p)
	} else if !state.accepts {
		h.Welcome = false
		if state.everAnswered {
			h.Refusing = append(h.Refusing, p)
		}
	}
	// A drained gateway has nothing to take over. If every front reported each reboot of a roll, that would be most of the store's writes.
	if state.missed >= rounds(UnheardAfter) && (overdue || g.Mode != fleet.Drained || !g.Current()) {
		h.Silent = append(h.Silent, p)
	}
	if !state.everAnswered && state.missed > 0 && state.missed < rounds(UnheardAfter) && g.Mode != fleet.Drained {
		h.Unsure = append(h.Unsure, p)
	}
	if overdue {
		h.Overdue = append(h.Overdue, p)
	}
	// Nobody succeeds a gateway that is drained, and nobody need succeed one that is missing from a wiped store.
	if overdue && unseen && g.Mode != fleet.Drained && g.Incarnation != fleet.Missing {
		h.Recent = append(h.Recent, p)
	}
}
