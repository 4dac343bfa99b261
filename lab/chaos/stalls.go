package chaos

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/lab/judge"
	"github.com/tidewater/relay/server/lab/judge/capture"
	"github.com/tidewater/relay/server/lab/judge/history"
	"github.com/tidewater/relay/server/lab/judge/survey"
)

const (
	// hiccup is the longest stall that needs no fault, and what is added to the wait after one.
	hiccup = 5 * time.Second
	// firstBackoff is TCP's timeout on a connection whose SYN had to be repeated.
	firstBackoff = 3 * time.Second
	// longestBackoff is Linux's TCP_RTO_MAX.
	longestBackoff = 2 * time.Minute
)

// An obstacle is a time in which a fault stood in one connection's way.
type obstacle struct {
	from, to time.Duration
	what     string
	// took says that it took a packet, so that TCP's wait has doubled since the stall began.
	// Otherwise only the gateway's own connections, as to its backbone, may be backing off.
	took bool
}

func (e evidence) checkStalls(c history.Record, found *tally) {
	for i, s := range c.Stalls {
		from, to := e.origin+s.From, e.origin+s.To
		if !c.Ended.IsZero() && to > sinceEpoch(c.Ended)-settling {
			d, died := e.deathOf(e.lifeOf(c))
			if !died {
				continue // its ending is judged
			}
			to = min(to, sinceEpoch(d.from)) // and from then on its packets are
		}
		if to > from+hiccup && c.Role != history.Publisher {
			met := append(e.obstacles(e.lifeOf(c), from, to), e.legObstacles(c, from, to)...)
			allowed, last := mustEndBy(from, firstTimeout(c.Stalls[:i], s), met)
			allowed += 2 * e.machineDelay(from, to) // TCP backs off through a delay as through a fault
			found.add(to > allowed, judge.PromptRecovery, "stalled for longer than the faults that they met can explain", func() string {
				return fmt.Sprintf("client %d (%s from %s) waited from %s to %s, and %s explains that until %s\n  %s",
					c.Client, c.Protocol, c.Local, clockAt(from), clockAt(to), last, clockAt(allowed), e.packets(e.lifeOf(c), from-hiccup, to))
			})
		}
	}
}

// packets tells where a connection's first packets between two times went, and who sent it any.
func (e evidence) packets(l life, from, to time.Duration) string {
	const most = 60
	var events []string
	for _, h := range e.hops[l.flow] {
		if h.Time >= from && h.Time <= to {
			events = append(events, clockAt(h.Time)+" to "+e.nodeAt(h.To).Name+map[bool]string{true: " (lost to a fault)"}[e.lostToAFault(l, h)])
		}
	}
	for _, s := range l.segments {
		if s.Time >= from && s.Time <= to {
			events = append(events, fmt.Sprintf("%s from %s (flags %#02x, %d bytes)", clockAt(s.Time), l.sender(s), s.Flags, s.Length))
		}
	}
	slices.SortStableFunc(events, func(a, b string) int { return cmp.Compare(a[:len(clockAt(0))], b[:len(clockAt(0))]) })
	return strings.Join(events[:min(most, len(events))], ", ")
}

// firstTimeout returns the most that TCP takes to repair one loss. If it has just taken a stall for the
// round trip, as when its SYN was held, its timeout is three times that. A lost probe is another loss.
func firstTimeout(earlier []history.Stall, s history.Stall) time.Duration {
	first := firstBackoff
	for _, before := range earlier {
		if s.From < before.To+hiccup {
			first = max(first, 3*(before.To-before.From))
		}
	}
	return first
}

// mustEndBy bounds a stall. TCP doubles its wait, so its next try after an obstacle comes within as long again as it has been trying.
func mustEndBy(from, first time.Duration, met []obstacle) (allowed time.Duration, last string) {
	slices.SortFunc(met, func(a, b obstacle) int { return cmp.Compare(a.from, b.from) })
	allowed, last = from+hiccup, "the lack of any fault"
	var since, end time.Duration // of obstacles that follow one another with no gap
	for _, o := range met {
		if o.from > end {
			since = o.from
		}
		end = max(end, o.to)
		trying := o.to - since
		if o.took {
			trying = max(o.to-min(from, since), first)
		}
		backoff := min(trying, longestBackoff) * 9 / 8 // Linux's long timers may be an eighth late
		if retry := o.to + backoff + hiccup; o.from <= allowed && retry > allowed {
			allowed, last = retry, o.what
		}
	}
	return allowed, last
}

// obstacles returns what a connection met between two times.
func (e evidence) obstacles(l life, from, to time.Duration) (met []obstacle) {
	hosts := l.hosts(from, to)
	for _, o := range e.outages {
		// A connection that an agent had asked its worker for waits for the next agent. No gate shows that.
		yielded := o.killsTheDaemon() && o.from <= from+settling && l.lastData(from) <= o.from+settling
		if slices.Contains(hosts, o.node) && (o.effect >= stopped || yielded) && (o.cutFrom.Name == "" || o.cutFrom.Role == "client") {
			met = append(met, obstacle{o.from, o.to, o.cause + " of " + o.node, false})
		}
		// The router drops these packets before the trail can see them.
		if o.role == front && o.cutFrom.Role == "client" && o.overlaps(from, to) {
			if until, used := e.usedFront(l.flow, o.node, max(from, o.from), o.to); used {
				met = append(met, obstacle{o.from, until, "a cut between it and " + o.node, false})
			}
		}
	}
	for _, d := range e.deaths {
		if !d.wholeHost && slices.Contains(hosts, d.gateway) { // new connections queue for it while its sockets are listed
			met = append(met, obstacle{sinceEpoch(d.from), sinceEpoch(d.struck), "a stopped worker of " + d.gateway, false})
		}
	}
	for _, h := range e.hops[l.flow] {
		if h.Time >= from-hiccup && h.Time <= to && e.lostToAFault(l, h) {
			met = append(met, obstacle{h.Time, h.Time, "a packet lost at " + e.nodeAt(h.To).Name, true})
		}
	}
	for _, s := range l.segments {
		if s.Time >= from-hiccup && s.Time <= to && e.isSevered(s.Time, l.sender(s), names(e.lab.Role("client"))...) {
			met = append(met, obstacle{s.Time, s.Time, "a segment lost from " + l.sender(s), true})
		}
	}
	for _, s := range e.samples {
		if s.time < from || s.time > to {
			continue
		} else if e.hadNoRoute(s.time) { // and so no trail
			met = append(met, obstacle{s.time, s.time + settling, "the loss of every front or router", true})
		}
		for name, d := range s.duties {
			if e.isStuckInAHandoff(name, d.Of(l.flow), s.time) {
				met = append(met, obstacle{s.time, s.time + settling, "a handoff of " + name + "'s", true})
			}
		}
	}
	return met
}

// usedFront reports whether a front was the last to get a flow's packets before a time or, for a new flow, the first after it.
// If so, until is when another first got one, or to if that is sooner.
func (e evidence) usedFront(f capture.Flow, name string, from, to time.Duration) (until time.Duration, used bool) {
	isNew := true
	for _, h := range e.hops[f] {
		switch n := e.nodeAt(h.To); {
		case n.Role != front:
		case h.Time <= from || isNew:
			used, isNew = n.Name == name, false
		case n.Name != name:
			return min(h.Time, to), used
		}
	}
	return to, used
}

// lostToAFault is for a connection that lives. A gate that has it must deliver, whatever else is wrong.
func (e evidence) lostToAFault(l life, h capture.Hop) bool {
	receiver := e.nodeAt(h.To)
	if e.passedOn(l.flow, h, h.Time+settling) {
		return false
	}
	return e.wasCut(h) || e.lacksClaims(receiver, h.Time) ||
		receiver.Role == gateway && (e.lackedBucket(receiver.Name, l.flow, h.Time) || !slices.Contains(l.hosts(h.Time, h.Time), receiver.Name)) && e.metAFault(l.flow, h)
}

func (e evidence) isStuckInAHandoff(name string, duty survey.Duty, when time.Duration) bool {
	peer := e.nodeAt(duty.Peer).Name
	return duty.Kind == steering.InHandoff && e.anyOutage(func(o outage) bool {
		return (o.node == name || o.node == peer) && o.isAmong(gateway) && o.overlaps(when-settling, when)
	})
}
