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
}

func (s *source) noteRefusal() {
	r := &s.parts[0].refusals
	if r.by != s.peer.Addr || s.now > r.last+refusalMemory {
		r.by, r.first = s.peer.Addr, s.now
	}
	r.last = s.now
}

// followUpRefused takes note if the owner lacks the workers or the room.
func (s *source) followUpRefused(why reason.Reason) {
	if why.Code == reason.NoWorker || why.Code == reason.NotOptedIn || why.Code == reason.Overload {
		s.noteRefusal()
		for _, e := range s.candidates() {
			e.stays = refusedByTarget(why)
		}
	}
}

func refusedByTarget(why reason.Reason) reason.Reason {
	return why.Code.Because("the target refused it: " + why.Text)
}

// Unwelcome returns, by owner, the buckets whose stragglers it keeps refusing.
func (n *Node) Unwelcome() map[netip.Addr][]steering.Load {
	unwelcome := map[netip.Addr][]steering.Load{}
	for _, b := range n.split {
		r := b.refusals
		lasting := r.last >= r.first+unwelcomeAfter && n.now <= r.last+refusalMemory
		if lasting && b.route.Kind == steering.Forward && b.route.Peer == r.by && slices.ContainsFunc(b.entries, (*entry).live) {
			unwelcome[r.by] = append(unwelcome[r.by], steering.Load{Bucket: b.id, Conns: b.movers()})
		}
	}
	return unwelcome
}
