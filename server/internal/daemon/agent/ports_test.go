package agent

import (
	"log/slog"
	"maps"
	"testing"

	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/daemon/agent/host"
	"github.com/tidewater/relay/server/internal/kernel/datapath"
	"github.com/tidewater/relay/server/internal/kernel/sockdiag"
)

type pinnedPorts map[uint16]uint32

func (p pinnedPorts) Ports() (map[uint16]uint32, error)        { return maps.Clone(p), nil }
func (p pinnedPorts) OpenPort(port uint16, owner uint32) error { p[port] = owner; return nil }
func (p pinnedPorts) ClosePort(port uint16) error              { delete(p, port); return nil }

type noBeacons struct{ host.SocketTable }

func (noBeacons) Abstracts() ([]sockdiag.Abstract, error) { return nil, nil }

func TestAPortIsOpenWhileItIsListedOrInUse(t *testing.T) {
	const alice, bob, nobody = 1000, 1001, datapath.NoOwner
	pins := pinnedPorts{22: nobody, 7000: alice, 7001: alice, 7002: alice}
	l := &loop{ports: pins, table: noBeacons{}, listedPorts: []uint16{80, 7002}, workers: map[handoff.WorkerID]*worker{}, log: slog.New(slog.DiscardHandler)}
	l.node, _ = handoff.Recover(handoff.Config{Layout: steering.Layout{Buckets: 1}}, 0, handoff.Leftovers{})
	expect := func(when string, err error, want pinnedPorts) {
		t.Helper()
		if err != nil || !maps.Equal(pins, want) {
			t.Fatalf("%s: ports %v, error %v; want %v", when, pins, err, want)
		}
	}
	expect("at the start", l.recallPorts(), pinnedPorts{80: nobody, 7000: alice, 7001: alice, 7002: alice})

	l.workers[1] = &worker{port: 7000, uid: alice, proven: true}
	expect("after a claim with no listener", l.claimPort(&worker{port: 9000, uid: bob}), pinnedPorts{80: nobody, 7000: alice, 7001: alice, 7002: alice})
	expect("after one on a port whose worker is away", l.claimPort(&worker{port: 7001, uid: bob}), pinnedPorts{80: nobody, 7000: alice, 7001: nobody, 7002: alice})
	all := pinnedPorts{80: nobody, 7000: alice, 7001: nobody, 7002: alice, 9000: bob}
	expect("after one with a listener", l.claimPort(&worker{port: 9000, uid: bob, proven: true}), all)

	expect("a while later", l.closeUnusedPorts(now()+portLinger/2), all)
	expect("much later", l.closeUnusedPorts(now()+2*portLinger), pinnedPorts{80: nobody, 7000: alice, 7002: nobody})
}
