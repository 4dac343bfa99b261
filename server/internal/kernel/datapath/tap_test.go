package datapath

import (
	"os"
	"slices"
	"testing"

	"github.com/gopacket/gopacket/layers"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// keepHold does what systemd does for an agent in a handoff.
func keepHold(t *testing.T, g *Gate) *os.File {
	fd, ok := duplicateTAP(g.HoldDevice().(*os.File))
	if !ok {
		t.Fatal("the hold has no descriptor")
	}
	kept := os.NewFile(uintptr(fd), "hold")
	t.Cleanup(func() { kept.Close() })
	return kept
}

func TestAPacketThatIsHeldWhileNoAgentRunsIsKeptForTheNext(t *testing.T) {
	if !outlastsItsAgent(t, true) {
		t.Errorf("it was dropped, so its client must wait for its own next try")
	}
}

// outlastsItsAgent holds a packet between two agents. It runs alone, since a child that another test has just forked would keep the TAP busy.
func outlastsItsAgent(t *testing.T, kept bool) bool {
	f := newFleet(t)
	f.gateway.serveEcho(flow4.Service)
	f.gate.SetRecord(slot, steering.Record{Phase: steering.Holding})
	routeAll(f.gate, inHandoff)
	pinned, err := f.gate.counters.Clone()
	must(t, err)
	defer pinned.Close()
	orphan := &node{counters: pinned, counterNames: f.gate.counterNames}
	if kept {
		f.gateway.config.KeptHold = keepHold(t, f.gate)
	}
	must(t, f.gate.Close())

	// Nobody repeats these. The second shows when the first has had its turn.
	// Each draws a reset. A SYN would be dropped for its age, if the next gate were slow to load.
	first, second := flow4, neighbourOf(flow4)
	arrivals := f.client.watchSegments()
	answered := func(flow steering.Flow) bool {
		return slices.ContainsFunc(arrivals(), func(tcp *layers.TCP) bool { return uint16(tcp.DstPort) == flow.Client.Port() })
	}
	f.client.sendRaw(segment(first.Client, first.Service, layers.TCP{ACK: true, Seq: 1, Ack: 1}, nil))
	await(t, "a held packet", func() bool { return counters(t, orphan)["held"] > 0 })
	f.gateway.openGate().SetPhase(slot, steering.Aborted)
	f.client.sendRaw(segment(second.Client, second.Service, layers.TCP{ACK: true, Seq: 1, Ack: 1}, nil))
	await(t, "an answer", func() bool { return answered(second) })
	return answered(first)
}

func TestAKeptHoldWhoseDeviceHasGoneIsNotUsed(t *testing.T) {
	f := newFleet(t)
	f.gateway.serveEcho(flow4.Service)
	routeAll(f.gate, local)
	f.gateway.config.KeptHold = keepHold(t, f.gate)
	must(t, f.gate.Close())
	f.gateway.IP("link del " + tapName)
	f.gateway.openGate()
	echo(t, f.client.dial(flow4), 100, func() {})
}
