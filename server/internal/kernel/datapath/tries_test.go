package datapath

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/server/internal/core/steering"
)

func TestAPacketThatIsHeldIsKeptThoughNobodyKeepsTheHold(t *testing.T) {
	if !outlastsItsAgent(t, false) {
		t.Error("it was dropped, so its client must wait for its own next try")
	}
}

// The client's link leaves its checksums unfinished.
func TestAClientIsAnsweredByTheNextAgentWithoutTryingAgain(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	var clients, servers [2]net.Conn
	for i, flow := range []steering.Flow{flow4, flow6} {
		clients[i], servers[i] = f.connect(t, flow)
	}
	f.gate.SetRecord(slot, steering.Record{Phase: steering.Holding, ID: 7})
	routeAll(f.gate, inHandoff)
	for _, client := range clients {
		_, err := client.Write(make([]byte, 301))
		must(t, err)
	}
	kept := func() (count int) {
		_, err := f.gate.sweepTries()
		must(t, err)
		must(t, f.gate.eachTry(func(_ uint64, frame []byte) { count += max(len(frame), 1) }))
		return count
	}
	await(t, "both to be held", func() bool { return kept() > 2*301 })
	f.client.Run("nft", "table inet stall { chain out { type filter hook output priority 0; meta l4proto tcp drop; }; }")
	must(t, f.gate.Close())

	f.gate = f.gateway.openGate()
	f.gate.SetPhase(slot, steering.Aborted)
	for _, server := range servers {
		must(t, server.SetReadDeadline(time.Now().Add(time.Minute)))
		_, err := io.ReadFull(server, make([]byte, 301))
		must(t, err)
	}
	if kept() > 0 {
		t.Error("they are kept after the hold")
	}
}

func TestAJumboFrameIsKeptForTheNextAgent(t *testing.T) {
	t.Parallel()
	bug := testkit.KnownBug(t, "K17c")
	g := detachedGate(t)
	g.SetRecord(slot, steering.Record{Phase: steering.Holding})
	routeAll(g, inHandoff)
	_, _, err := run(g.objects.GateIngress, arriving(fromFront.around(segment(flow4.Client, flow4.Service, ack, make([]byte, 1700)))))
	must(t, err)
	kept, err := g.keptTries()
	if must(t, err); counters(t, g)["held"] > 0 && len(kept) == 0 {
		bug.Errorf("it ends with this agent")
	}
}
