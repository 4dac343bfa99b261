package agent

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/daemon/agent/member"
)

func TestAStoppedWorkerIsNamedThoughAHandoffIsOpen(t *testing.T) {
	flow := steering.NewFlow(netip.MustParseAddrPort("198.51.100.1:40000"), netip.MustParseAddrPort("192.0.2.1:7000"))
	owner := steering.Peer{Addr: netip.MustParseAddr("10.0.0.2"), Incarnation: 1}
	// A new agent has one straggler, and no link to the worker that holds it.
	named := func(open map[steering.Slot]steering.Record) bool {
		l := &loop{table: oneWorker{}}
		l.node, _ = handoff.Recover(handoff.Config{Layout: steering.Layout{Buckets: 1}}, 0, handoff.Leftovers{
			Buckets: map[steering.Bucket]steering.Route{0: {Kind: steering.Forward, Epoch: 2, Peer: owner.Addr}},
			Flows:   map[steering.Flow]steering.Route{flow: {Kind: steering.Local}},
			Sockets: []handoff.Observation{{Flow: flow, State: handoff.Open}},
			Records: open,
		})
		g := drainGateway{mail: newMailbox(t.Context()), members: member.NewMembership(), counters: &counters{}}
		go func() { (<-g.mail.inbox).run(l) }()
		s := g.State()
		if s.Handoffs != len(open) || s.Blockers[handoff.Unattended] != 1 {
			t.Fatalf("it has %d handoffs, and the blockers %v", s.Handoffs, s.Blockers)
		}
		return slices.Contains(s.Absent, itsBeacon)
	}
	if !named(nil) {
		t.Fatal("it is not named even with no handoff open")
	}
	if !named(map[steering.Slot]steering.Record{1: {Phase: steering.Committed, ID: 1, Peer: owner}}) {
		t.Error("a drain that failed now would not name the worker")
	}
}

func TestANewAgentIsStillCheckingAPortWhoseWorkerHasYetToLink(t *testing.T) {
	l := &loop{table: oneWorker{}}
	l.node, _ = handoff.Recover(handoff.Config{Layout: steering.Layout{Buckets: 1}}, 0, handoff.Leftovers{})
	mail := newMailbox(t.Context())
	checking := func() bool {
		go func() { (<-mail.inbox).run(l) }()
		return mail.knownFitness([]handoff.Demand{{Port: 7000}}).Checking
	}
	if !checking() {
		t.Error("it says at once that it lacks the port")
	}
	if l.node.Step(time.Minute, handoff.Tick{}); checking() {
		t.Error("a worker that never links slows every drain")
	}
}
