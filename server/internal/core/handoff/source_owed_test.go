package handoff

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// unacknowledged returns a source that has committed theFlow's bucket at epoch 6, and has waited for its Ack.
func unacknowledged() (*Node, *bucket) {
	n, b := owner()
	n.Step(0, Opened{Worker: 1, Socket: 1, Flow: theFlow})
	commitTo(n, b)
	n.Step(0, Settled{7})
	n.Step(overdueAfter, Tick{})
	return n, b
}

// dormant returns a new agent whose gate has a vote for theFlow's bucket, in handoff 7.
func dormant() (*Node, *bucket) {
	layout := newNode(0).layout
	n, _ := Recover(Config{Self: here, Layout: layout}, time.Minute, Leftovers{
		Buckets: map[steering.Bucket]steering.Route{layout.Bucket(theFlow): {Kind: steering.InHandoff, Epoch: 6, Slot: 1}},
		Records: map[steering.Slot]steering.Record{1: {Phase: steering.Dormant, ID: 7, Peer: there}},
		Sockets: []Observation{{Flow: theFlow, State: Open}},
	})
	return n, n.bucketOf(theFlow)
}

// Its host still answers the fronts, so it is never declared dead.
func TestATargetWhoseAgentStaysDeadAfterACommitDoesNotFailADrain(t *testing.T) {
	n, b := unacknowledged()
	if n.Step(overdueAfter, Relieved{Handoffs: []ID{7}}); n.Status().Unacknowledged != 1 || !slices.Contains(n.Stranded(), b.id) {
		t.Fatalf("while the fronts still steer the bucket here: %+v", n.Status())
	}
	n.Step(overdueAfter, Relieved{[]ID{7}, []Owner{{steering.Claim{Bucket: b.id, Epoch: 7}, elsewhere}}})
	for now := overdueAfter; now <= 35*time.Second; now += time.Second {
		n.Step(now, Tick{})
		stored(n)
	}
	if s := n.Status(); !s.Empty() {
		t.Errorf("the store has the commit, and %d handoffs still hold up the drain", s.Handoffs)
	}
	if got := answer(n, 7, Query{}); got != (Decision{Commit: true}) {
		t.Errorf("the target came back, and was told %+v", got)
	}
}

func TestANewAgentStillStoresWhoMayHaveTheConnectionsOfABucketThatWasTakenBack(t *testing.T) {
	n, b := unacknowledged()
	left := Leftovers{Records: map[steering.Slot]steering.Record{1: {Phase: steering.Committed, ID: 7, Peer: there}}}
	for _, a := range n.Step(overdueAfter, Inherit{Claims: []steering.Claim{{Bucket: b.id, Epoch: 7}}}) {
		if note, ok := a.(NoteOwed); ok {
			left.Owed = note.Owed
		}
	}
	if !b.owned() || b.busy {
		t.Fatalf("the bucket is not free to move: %+v", b.route)
	}
	n, _ = Recover(Config{Self: here, Layout: n.layout}, time.Minute, left)
	h, _ := n.Holdings()
	intent := steering.Intent{Claim: steering.Claim{Bucket: b.id, Epoch: 6}, Target: there, Committed: true}
	if !slices.Contains(h.Intents, intent) || !slices.Contains(h.Commits, steering.Commit{Target: there, ID: 7}) {
		t.Errorf("it stores %+v", h)
	}
	answer(n, 7, Ack{})
	if h, _ = n.Holdings(); h.Len() > 0 {
		t.Errorf("after the Ack it stores %+v", h)
	}
}

func TestATargetTakesOnlyItsOwnCommitFromTheStore(t *testing.T) {
	n, b := dormant()
	if n.Step(time.Minute, Confirmed{Handoffs: []ID{8}}); b.owned() {
		t.Error("it took another handoff's commit")
	}
	if n.Step(time.Minute, Confirmed{Handoffs: []ID{7}}); !b.owned() {
		t.Error("it did not take its own")
	}
}

func TestOnlyADrainsStragglersAreStrandedAndOnlyByALongSilence(t *testing.T) {
	n, _ := owner()
	n.Step(0, Opened{Worker: 1, Socket: 1, Flow: theFlow})
	leaveAll(n)
	for hurried, after := range map[bool]time.Duration{false: strandedAfter, true: ownerSilence} {
		n.admission.Hurried = hurried
		for now, want := range map[time.Duration]int{after - 1: 0, after: 1} {
			if n.now = now; len(n.Stranded()) != want {
				t.Errorf("hurried %t: after %v, %v are stranded", hurried, now, n.Stranded())
			}
		}
	}
	if n.Step(strandedAfter, Admission{Hurried: true}); len(n.Stranded()) > 0 {
		t.Error("a bucket would move with no drain")
	}
}

func TestAHandshakeKeepsABucketWhoseHolderServesWithNoAgent(t *testing.T) {
	n, b := owner()
	n.ownAs(b, 5, true)
	b.unlisted = []steering.Peer{elsewhere}
	n.Step(0, Liveness{Returning: []netip.Addr{elsewhere.Addr}})
	answer(n, offered(n, b), Admit{Handoff: 7})
	n.Step(0, Handshake{Flow: theFlow})
	n.Step(0, Flushed{7})
	n.Step(0, Dumped{Handoff: 7})
	n.Step(0, Intend{Moves: []Move{{b.id, there}}})
	stored(n)
	n.Step(0, Start{Request: 2, Buckets: []steering.Bucket{b.id}})
	if len(n.sources) > 0 {
		t.Errorf("a handoff goes on, and would take the tuple's packets from the holder")
	}
}

// Its target knows it only by its ID, and would discard its connections if this gateway then died.
func TestTheStoreHearsOfACommitWithTheFirstWriteAfterIt(t *testing.T) {
	n, b := owner()
	commitTo(n, b)
	if h, _ := n.Holdings(); !slices.Equal(h.Commits, []steering.Commit{{Target: there, ID: 7}}) {
		t.Errorf("it would store %+v", h)
	}
}

func TestADrainWaitsAsLongForAnOwnerThatItHasNeverHeard(t *testing.T) {
	n, b := owner()
	n.Step(0, Opened{Worker: 1, Socket: 1, Flow: theFlow})
	n.Step(time.Hour, Superseded{By: []Owner{{steering.Claim{Bucket: b.id, Epoch: 6}, there}}})
	n.Step(time.Hour, Flushed{n.ceding.id})
	n.Step(time.Hour, Admission{Draining: true})
	for after, want := range map[time.Duration]int{strandedAfter - 1: 0, strandedAfter: 1} {
		if n.now = time.Hour + after; len(n.Stranded()) != want {
			t.Errorf("after %v, %v are stranded", after, n.Stranded())
		}
	}
}
