package main

import (
	"fmt"
	"slices"
	"sort"
	"time"
)

// noticeable is the wait that counts as an outage. It allows one lost SYN, and is shorter than a lease.
const noticeable = 2 * time.Second

// judgeSteady compares Relay with a plain load balancer: in a steady span nobody
// waits but the clients of a gateway that is away, and new clients for 15 s after it went.
func (v *verdict) judgeSteady(r *record, replies, pushes map[*conn][]delay) {
	if len(r.steady) == 0 {
		return
	}
	var judged int
	var worst time.Duration
	for _, c := range r.conns {
		if !c.timed {
			continue
		}
		if r.isSteady(c.dialed) && !r.awaitsSuccessor(c.dialed) {
			v.expect("F7", c.open-c.dialed < noticeable, "a new client waited until %v: %v", min(c.open, c.ended), story{r, c})
		}
		for _, d := range slices.Concat(replies[c], pushes[c]) {
			if !r.isSteady(d.due) || d.due < c.open || r.isAway(c, d.due) {
				continue
			}
			if judged, worst = judged+1, max(worst, min(d.late, c.ended-d.due)); d.late >= noticeable {
				v.expect("F6", false, "what was due at %v came %v late: %v; next: %s", d.due, min(d.late, c.ended-d.due), story{r, c}, r.nextSegments(c, d.due))
				break
			}
		}
	}
	v.expect("audit", judged > 0, "nothing was due in a steady span")
	v.remark("%d deliveries in steady spans, at worst %v late (the audit itself %v)", judged, worst.Round(time.Millisecond), r.worstHiccup(r.steady...))
}

// nextSegments shows which direction was held up: that from the client, if nothing was acknowledged.
func (r *record) nextSegments(c *conn, t instant) (text string) {
	sent := r.during(c)
	next := sort.Search(len(sent), func(i int) bool { return sent[i].at > t })
	for _, s := range sent[max(0, next-1):min(len(sent), next+5)] {
		text += fmt.Sprintf("%s %.3f ack %d, ", s.gateway, s.at.Seconds(), s.ack)
	}
	return text
}

// isSteady leaves out a span's end, where the next fault could cause the wait.
func (r *record) isSteady(t instant) bool {
	return slices.ContainsFunc(r.steady, func(s span) bool { return s.holds(t) && s.holds(t+noticeable) })
}

func (r *record) awaitsSuccessor(t instant) bool {
	return slices.ContainsFunc(slices.Concat(r.absences, r.losses), func(a span) bool { return a.from-noticeable <= t && t <= a.from+servedAgain })
}

// isAway reports whether c was on a gateway that was lost by t, or whose absence TCP may still be backing off from.
// A quiet connection can move without a segment, so the senders on both sides of t count.
func (r *record) isAway(c *conn, t instant) bool {
	sent := r.during(c)
	next := sort.Search(len(sent), func(i int) bool { return sent[i].at > t })
	on := func(s span) bool {
		return slices.ContainsFunc(sent[max(0, next-1):min(len(sent), next+1)], func(g segment) bool { return g.gateway == s.gateway })
	}
	return slices.ContainsFunc(r.absences, func(a span) bool { return on(a) && a.from-noticeable <= t && t <= retriedBy(a) }) ||
		slices.ContainsFunc(r.losses, func(l span) bool { return l.from-noticeable <= t && r.wasOn(c, l) })
}

// retriedBy is when every client has tried again after an absence. TCP's doubling can take as long again.
func retriedBy(a span) instant { return a.to + min(a.to-a.from, time.Hour) + sec }

// judgeProofs wants a lost gateway's clients to get silence until there is proof, and resets soon after.
func (v *verdict) judgeProofs(r *record) {
	resetIn := func(s span) (all []*conn) {
		for _, c := range r.conns {
			if c.err != nil && s.holds(c.ended) && r.lastWord(c).gateway == s.gateway && !r.lastWord(c).syn {
				all = append(all, c)
			}
		}
		return all
	}
	for _, s := range r.unproven {
		for _, c := range resetIn(s) {
			elsewhere := slices.ContainsFunc(r.losses, func(l span) bool { return l.gateway != s.gateway && r.wasOn(c, l) })
			v.expect("F4", elsewhere, "reset while %s might have returned: %v", s.gateway, story{r, c})
		}
	}
	for _, s := range r.proven {
		v.expect("F5", len(resetIn(s)) > 0, "no client of %s was reset between %v and %v", s.gateway, s.from, s.to)
	}
}
