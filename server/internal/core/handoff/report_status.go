package handoff

import (
	"slices"

	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// Status counts what is on a gateway.
type Status struct {
	Connections int // held by workers; here and in Stragglers a group counts as one
	Buckets     int
	Stragglers  int // flows that are still routed here although their bucket has gone
	Handoffs    int // unfinished, in either direction
	// Unacknowledged counts the commits that their targets have yet to confirm.
	Unacknowledged int
	// Unheard counts the handoffs that can end only when an unheard peer returns, or is declared dead.
	Unheard   int
	Listeners int // that take new clients, as a retiring one does not
	Retiring  int
	Closed    reason.Reason // why it refuses buckets, if it does
	Planned   bool          // the store has the moves of the last Intend
	Stored    bool          // the store has the latest holdings
	// Awaiting says that a worker may be about to link again. It could report a
	// socket that the kernel has finished with, and its application has not.
	// One that has a beacon is waited for beyond that: see [Node.Unaccounted].
	Awaiting   bool
	Ended      int          // stragglers that have ended here instead of moving, since the agent started
	GivenUp    int          // handshakes that drains have ended, likewise
	Deliveries int          // rises as the clients of stragglers that have no descriptor take their bytes
	Abandoned  Abandonments // since the agent started
	Dropped    Dropped

	gained uint64
}

// Dropped counts what the ledger had no room or no time for.
type Dropped struct {
	Handshakes     uint64 // the client is reset if its bucket moves before it has finished
	SlowHandshakes uint64 // half-open sockets that a drain has ended
	Cookies        uint64 // not answered in time: the client is reset if it answers after its bucket has moved
	Reports        uint64 // the socket cannot move
	TimeWaits      uint64 // their repeated FINs get no answer
}

// Empty reports whether nothing depends on the gateway but stale fronts.
func (s Status) Empty() bool {
	return s.Buckets+s.Stragglers+s.Handoffs == 0 && s.Stored && !s.Awaiting
}

// EmptySince reports whether the gateway has been empty all along. If a bucket came and
// went meanwhile, fronts that had caught up with before may be steering it here.
func (s Status) EmptySince(before Status) bool {
	return before.Empty() && s.Empty() && s.gained == before.gained
}

// Status returns the gateway's counts.
func (n *Node) Status() Status {
	s := Status{
		gained:      n.gained,
		Connections: len(n.sockets) - n.legs,
		Buckets:     n.ownedCount + len(n.inheriting),
		Stragglers:  n.stragglers(),
		Handoffs:    len(n.sources) + len(n.targets),
		Closed:      n.admission.Closed,
		Planned:     n.publishing.stored >= n.publishing.planned,
		Stored:      n.Stored(),
		Awaiting:    n.now < n.relinkBy,
		Ended:       n.endedHere,
		GivenUp:     n.givenUp,
		Deliveries:  n.deliveries,
		Abandoned:   n.abandoned,
		Dropped:     n.dropped,
	}
	for _, o := range n.unplaced {
		if n.sockets[o.Socket] == nil {
			s.Connections++
		}
	}
	for _, w := range n.workers {
		if w.retiring {
			s.Retiring++
		} else {
			s.Listeners++
		}
	}
	for _, source := range n.sources {
		if source.relieved {
			s.Handoffs--
			continue
		}
		if source.state >= committed {
			s.Unacknowledged++
		}
		if source.state == committed && n.isDown(source.peer.Addr) {
			s.Unheard++
		}
	}
	for _, target := range n.targets {
		if target.state == voted && n.isDown(target.peer.Addr) {
			s.Unheard++
		}
	}
	return s
}

// HasConnections reports whether a connection to port may be alive here.
func (n *Node) HasConnections(port uint16) bool {
	return slices.ContainsFunc(n.met.inOrder(), func(b *bucket) bool {
		return slices.ContainsFunc(b.entries, func(e *entry) bool {
			return (e.state == served || e.state == unattended) && e.service().Port() == port
		})
	})
}

// Loads returns the buckets that are free to move.
func (n *Node) Loads() []steering.Load {
	var loads []steering.Load
	for _, b := range n.met.inOrder() {
		if b.free() {
			loads = append(loads, n.load(b))
		}
	}
	return loads
}

// load counts all that a handoff of b would carry.
func (n *Node) load(b *bucket) steering.Load {
	l := steering.Load{Bucket: b.id, Conns: b.movers(), Worker: uint64(b.firstWorker()), Ended: n.endedIn(b)}
	for _, e := range b.entries {
		if e.state == handshaking || e.state == away {
			l.Strays++
		}
	}
	return l
}

// firstWorker returns the lowest ID among b's workers, or zero. Usually there is one for each port.
func (b *bucket) firstWorker() (first WorkerID) {
	for _, e := range b.entries {
		if e.state == served && (first == 0 || e.worker.id < first) {
			first = e.worker.id
		}
	}
	return first
}

// HasUnattended reports whether there is a socket that no worker answers for, which Loads does not count.
func (n *Node) HasUnattended() bool {
	return slices.ContainsFunc(n.watched, func(e *entry) bool { return e.state == unattended })
}
