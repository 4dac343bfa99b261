package handoff

import (
	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// A tally counts a bucket's entries. A flood leaves far too many to go through whenever somebody asks.
type tally struct {
	pinned     int
	unfinished int // of those, the handshakes
	over       int // and those that are gone
	held       int // by a handoff, one by one
	ended      int
	stayed     int // served, and did not move at their last try
}

func (t *tally) count(e *entry, by int) {
	if e.route.Kind == steering.InHandoff {
		t.held += by
	}
	if e.state == served && e.stays.Given() {
		t.stayed += by
	}
	if e.state == ended {
		t.ended += by
	}
	if !e.pinned() {
		return
	}
	switch t.pinned += by; e.state {
	case handshaking:
		t.unfinished += by
	case gone:
		t.over += by
	}
}

// onlyOfAFlood reports whether no straggler is more than a handshake, or what is left of one.
func (t tally) onlyOfAFlood() bool { return t.pinned+t.held == t.unfinished+t.over }

func (e *entry) setUnforwarded(is bool) {
	e.bucket.tally.count(e, -1)
	e.unforwarded = is
	e.bucket.tally.count(e, +1)
}

func (e *entry) setStays(why reason.Reason) {
	e.bucket.tally.count(e, -1)
	e.stays = why
	e.bucket.tally.count(e, +1)
}

// set is the only way to change an entry's state or route, since it keeps the counts and the line of handshakes.
func (l *ledger) set(e *entry, state entryState, route steering.Route) {
	e.bucket.tally.count(e, -1)
	e.state, e.route = state, route
	e.bucket.tally.count(e, +1)
	l.dropOpenings(e)

	if e.inLine != nil {
		l.line.Remove(e.inLine)
		e.inLine = nil
	}
	if state == handshaking && route.Kind == steering.Unknown && len(e.openings) == 0 {
		e.inLine = l.line.PushBack(e)
	}
}
