package agent

import (
	"net/netip"
	"testing"

	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/daemon/agent/host"
)

type notedSockets struct {
	host.SocketNotes
	ports map[uint64]uint16
}

func (n notedSockets) Unclosed() (map[uint64]uint16, error) { return n.ports, nil }

// A transfer's outcome is forgotten only once a survey has been answered.
func TestATransferIsRememberedForAWorkerThatCannotBeSeen(t *testing.T) {
	service := netip.MustParseAddrPort("192.0.2.1:7000")
	l := &loop{table: noBeacons{}, listedPorts: []uint16{22}}
	l.node, _ = handoff.Recover(handoff.Config{Layout: steering.Layout{VIPs: []netip.Addr{service.Addr()}, Buckets: 1}}, 0,
		handoff.Leftovers{Buckets: map[steering.Bucket]steering.Route{0: {Kind: steering.Local}}})
	l.node.Step(0, handoff.Joined{Worker: 1, Port: 7000})
	l.node.Step(0, handoff.Opened{Worker: 1, Socket: socketID(7000, 1), Flow: steering.NewFlow(netip.MustParseAddrPort("10.0.0.1:1"), service)})
	for i, look := range []struct {
		unreported uint64
		answered   bool
	}{{3, false}, {3, false}, {3, false}, {4, true}, {5, true}, {5, false}} {
		l.queued, l.notes = nil, notedSockets{ports: map[uint64]uint16{1: 7000, 2: 22, look.unreported: 7000}}
		if l.survey(); len(l.queued) > 0 != look.answered {
			t.Errorf("survey %d was answered with %v", i, l.queued)
		}
	}
}
