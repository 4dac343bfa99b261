package handoff

import (
	"net/netip"
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// A Question asks a target what has become of the connections of one handoff.
type Question struct {
	ID ID
	// Flows are given once the target has said that it has no record. It then looks for them.
	Flows []steering.Flow
}

// Questions are all that a source asks one target at a time.
type Questions struct {
	Handoffs []Question
	Workers  bool // it wants [Statement.Workers]
}

// A Statement answers Questions.
type Statement struct {
	Findings    []Finding
	Workers     []Beacon
	Incarnation uint64 // zero from an agent that has no findings to give
	// CutOff is why a connection from that source last ended on arriving, if one has. It arrived Ago, at the latest.
	CutOff reason.Reason
	Ago    time.Duration
}

// A Beacon names a worker, which keeps it for life.
type Beacon struct {
	Port uint16
	Name string
}

// A Finding is what a target knows of one handoff's connections so far.
type Finding struct {
	ID      ID
	Known   bool // else it has no record of them
	TakenUp bool // none is waiting for its application
	Final   bool // and their trial is over
	Watched time.Duration
	Counts  []Count
	Why     reason.Reason // the first ended
}

// A Count is of the connections that went to one worker, or to one port.
type Count struct {
	Port    uint16
	Conns   int
	Ended   int // their application could not carry on with them, or exited
	Dropped int // it closed them in their trial, before their clients did. It may have been right to
	Missing int // they went while no agent was watching
}

func (d *delivery) finding(now time.Duration) Finding {
	f := Finding{ID: d.id, Known: true, TakenUp: d.takenUp, Watched: now - d.at, Why: d.why}
	if f.Final = !d.isWatched(now) && !slices.ContainsFunc(d.shares, (*share).isUnlinked); f.Final {
		f.Watched = d.until - d.at
	}
	for _, s := range d.shares {
		s.Dropped = len(s.dropped)
		f.Counts = append(f.Counts, s.Count)
	}
	return f
}

func (f Finding) receipt() Receipt {
	r := Receipt{Why: f.Why}
	for _, c := range f.Counts {
		r.Served, r.Ended = r.Served+c.Conns-c.Ended, r.Ended+c.Ended
	}
	return r
}

// An Audit is an event that brings a source's Questions. The Node fills in the Statement.
type Audit struct {
	Source netip.Addr
	Questions
	Absent    bool // some worker is alive, and has not said what it holds
	Statement Statement
}

func (a *Audit) apply(n *Node) {
	s := Statement{Incarnation: n.self.Incarnation}
	for _, q := range a.Handoffs {
		s.Findings = append(s.Findings, n.findOut(a, q))
	}
	for _, w := range n.workers {
		if a.Workers && w.ready {
			s.Workers = append(s.Workers, Beacon{w.port, w.beacon})
		}
	}
	if why, at := n.LastCutOff(a.Source); why.Given() {
		s.CutOff, s.Ago = why, n.now-at
	}
	a.Statement = s
}

func (n *Node) findOut(a *Audit, q Question) Finding {
	if d := n.delivered.byID[q.ID]; d != nil {
		return n.disclose(d)
	}
	if t := n.target(q.ID); t != nil && t.state < active {
		return Finding{ID: q.ID, Known: true}
	}
	if len(q.Flows) > 0 {
		if d := n.recollect(a, q); d != nil {
			return n.disclose(d)
		}
	}
	return Finding{ID: q.ID}
}

func (n *Node) disclose(d *delivery) Finding {
	f := d.finding(n.now)
	if f.Final {
		d.forgetAt = min(d.forgetAt, n.now+ResumePatience) // the answer may be lost
	}
	return f
}

// recollect makes the delivery that an earlier agent had, from what the workers hold now. It returns nil if it is too soon to say.
func (n *Node) recollect(a *Audit, q Question) *delivery {
	var held []*entry
	var missing []*share
	for _, f := range q.Flows {
		b := n.bucketOf(f)
		switch e := b.entry(f); {
		case e != nil && e.state == served && e.worker.ready:
			held = append(held, e)
		case e != nil && e.state == served || a.Absent:
			return nil
		case !b.owned() && b.leftAt > 0: // a later move answers for it
		default:
			s := find(missing, func(s *share) bool { return s.Port == f.Service.Port() })
			if s == nil {
				s = &share{Count: Count{Port: f.Service.Port()}, takenUp: true}
				missing = append(missing, s)
			}
			s.Conns, s.Missing = s.Conns+1, s.Missing+1
		}
	}
	d := &delivery{id: q.ID, source: steering.Peer{Addr: a.Source}, noReceipt: true, shares: missing}
	n.openDelivery(d)
	for _, e := range held {
		n.watchArrival(d, e.worker, e.socket)
	}
	return d
}

// LastInDoubt names a worker that has yet to take up connections from that gateway, if there is one, and says when they came.
func (n *Node) LastInDoubt(source netip.Addr) (why reason.Reason, at time.Duration) {
	for _, d := range n.delivered.takingUp {
		if d.source.Addr != source || d.at < at {
			continue
		}
		for _, s := range d.shares {
			if w := s.worker; s.isUnlinked() || s.poll != nil && n.now > s.poll.at+trialTime/2 {
				why, at = w.hang(), d.at
			} else if !s.takenUp {
				why, at = reason.NoWorker.Becausef("the server on port %d (process %d) has neither read nor written some of them, nor called Moving", w.port, w.process.id), d.at
			}
		}
	}
	return why, at
}

// JustStarted reports whether workers may have yet to link to this agent for the first time.
func (n *Node) JustStarted() bool { return n.now < n.startedAt+relinkTimeout }
