package failover

import (
	"time"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// An Input is something that happened to a Member.
type Input interface{ apply(*Member) }

// hasCensus reports whether the store can give one.
func (v View) hasCensus() bool { return v.Stage != fleet.Restoring || len(v.Members.Skipped()) > 0 }

// Inputs that may come at any time.
type (
	// Tick is the only input that starts a request. Send one after every other,
	// whenever the Node asks to Publish, and at least every 100 ms.
	Tick struct{}

	// View is what the store's watch last said.
	View struct {
		Generation string // new whenever the store has lost its contents
		Stage      fleet.Stage
		Members    fleet.Members
		Age        time.Duration // for one that an earlier agent saw: at least how long ago
		Called     bool          // a planner has something for this gateway
	}

	// WantMode asks for a mode to be stored. It is forgotten if a request fails first.
	WantMode struct{ Mode fleet.Mode }
)

// A Request is one call to the store, or to a planner. A Member has one under way at most, so
// no write can undo a later one. Any may be answered by Failed.
type Request interface{ request() }

// The requests, but for [Review].
type (
	// Join finds this gateway's records in a generation of the store, or makes them.
	// If they were lost it puts Holdings back, and marks the gateway as returning.
	// It is answered by Joined. Every later request fails unless the generation
	// is the same, and Write and Check also unless those records are.
	Join struct {
		Generation string
		Holdings   steering.Holdings
	}

	// Write stores the holdings, and the gateway's record if that is set. It is answered by Done.
	Write struct {
		Gateway  *fleet.Gateway
		Holdings steering.Holdings
		// Census, if not zero, is the revision of a census. The write fails if anybody has inherited since.
		Census int64
	}

	// Check is a linearizable read that changes nothing. It is answered by Done.
	Check struct{}

	// Acknowledge takes the commits that are for this gateway out of a dead one's holdings. It is answered by Done.
	Acknowledge struct{ Owner steering.Peer }

	// DropCommits deletes some of the commits that drains have left among the members. It is answered by Done.
	DropCommits struct{ Commits []steering.Commit }
)

// The answers to requests.
type (
	// Joined has the records as they are stored.
	Joined struct {
		Gateway  fleet.Gateway
		Holdings steering.Holdings
	}

	// Done says that the request was carried out.
	Done struct{}

	// Failed says that it may or may not have been. Unanswered is false if the store refused it.
	Failed struct{ Unanswered bool }
)

// Output is what a Member needs done, in this order.
type Output struct {
	// Dead says that the fleet has declared this incarnation dead. Its gate must retire.
	Dead bool
	// Events are for the Node, which must have them before the Member's next Step.
	Events []handoff.Event
	// ResetsUntil, if not zero, is until when the gate may reset unknown tuples.
	ResetsUntil time.Duration
	// LeasedUntil, if not zero, is until when an unheard gateway may send, though no front vouches for it.
	LeasedUntil time.Duration
	Request     Request
}

func (Join) request()        {}
func (Write) request()       {}
func (Check) request()       {}
func (Review) request()      {}
func (Acknowledge) request() {}
func (DropCommits) request() {}
