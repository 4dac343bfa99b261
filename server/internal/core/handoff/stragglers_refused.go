package handoff

import (
	"net/netip"
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// Stragglers can go only to their bucket's owner. If that keeps refusing them,
// a drain asks it to pass the bucket on, and they follow as they would any move.

// refusals are an unbroken run of them, from one owner.
type refusals struct {
	by          netip.Addr
	first, last time.Duration
	outright    bool // some were not for want of time
}

func (s *source) noteRefusal(outright bool) {
	for _, b := range s.parts {
		r := &b.refusals
		if r.by != s.peer.Addr || s.now > r.last+refusalMemory {
			*r = refusals{by: s.peer.Addr, first: s.now}
		}
		r.last, r.outright = s.now, r.outright || outright
	}
}

// noteRejected is for a dry run, after a handoff of which the target refused everything. Want of time foretells nothing.
func (s *source) noteRejected(refused []Refusal) {
	why := make(map[steering.Flow]reason.Reason, len(refused))
	for _, r := range refused {
		why[r.Flow] = r.Reason
	}
	for _, l := range s.loans {
		if r := why[l.entry.flow]; r.Given() && r.Code != reason.Timeout {
			l.entry.setStays(reason.ConnectionsRefused.Because(refusedByTarget(r).Text)) // another code could change how it is lent
		}
	}
}

func refusedByTarget(why reason.Reason) reason.Reason {
	return why.Code.Because("the target refused it: " + why.Text)
}

// Unwelcome is the buckets whose stragglers one owner keeps refusing.
type Unwelcome struct {
	Loads []steering.Load
	// Outright says that it has done more than miss deadlines, as one does that is only busy.
	Outright bool
	// For is the longest that it has been refusing those of any one bucket.
	For time.Duration
}

// Unwelcome returns those of each owner that has any.
func (n *Node) Unwelcome() map[netip.Addr]Unwelcome {
	unwelcome := map[netip.Addr]Unwelcome{}
	for _, b := range n.split {
		r := b.refusals
		lasting := r.last >= r.first+unwelcomeAfter && n.now <= r.last+refusalMemory
		if lasting && b.route.Kind == steering.Forward && b.route.Peer == r.by && slices.ContainsFunc(b.entries, (*entry).live) {
			u := unwelcome[r.by]
			unwelcome[r.by] = Unwelcome{append(u.Loads, steering.Load{Bucket: b.id, Conns: b.movers()}), u.Outright || r.outright, max(u.For, n.now-r.first)}
		}
	}
	return unwelcome
}
