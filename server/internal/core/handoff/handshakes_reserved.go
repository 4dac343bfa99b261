package handoff

import (
	"maps"
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// A drain, or a holder's list, waits only so long for a tuple's handshake, since anybody can begin another.
// A client that began late in that wait would be reset. So the tuple is reserved for the one that has begun:
// the gate answers only repeats of its last SYN, and the next client's later try gets its whole time.

// Reserve has the gate do that for Flow until a time, or until a handshake finishes there.
// A zero Until ends it. A new agent starts with none.
type Reserve struct {
	Flow  steering.Flow
	Until time.Duration
}

func (Reserve) action() {}

type reservation struct{ since, until time.Duration }

// reserve may be repeated. It returns since when no other client can have begun.
func (l *ledger) reserve(f steering.Flow) time.Duration {
	r, has := l.reserved[f]
	if l.now >= r.until {
		r.since = l.now
	}
	if l.now+ownerSilence >= r.until && (has || len(l.reserved) < maxReserved) {
		r.until = l.now + reservedFor
		l.reserved[f] = r
		l.do(Reserve{f, r.until})
	}
	return r.since
}

func (l *ledger) wasReserved(f steering.Flow, at time.Duration) bool {
	r := l.reserved[f]
	return r.since <= at && at < r.until
}

func (n *Node) reserveForDrain(e *entry) {
	if n.admission.Draining && e.unfinished && e.pinned() {
		n.reserve(e.flow)
	}
}

func (l *ledger) unreserve(f steering.Flow) {
	if _, ok := l.reserved[f]; ok {
		delete(l.reserved, f)
		l.do(Reserve{Flow: f})
	}
}

// expireReservations only frees their room, for they lapse by themselves.
func (l *ledger) expireReservations() {
	if l.now < l.nextExpiry {
		return
	}
	l.nextExpiry = l.now + reservedFor
	lapsed := maps.Clone(l.reserved)
	maps.DeleteFunc(lapsed, func(_ steering.Flow, r reservation) bool { return l.now < r.until })
	for _, f := range slices.SortedFunc(maps.Keys(lapsed), steering.Flow.Compare) {
		l.unreserve(f)
	}
}
