package datapath

import (
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"github.com/gopacket/gopacket/layers"
	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// connectSilently returns both ends of a connection that has no keepalives.
func (f *fleet) connectSilently(t *testing.T) (client, server *net.TCPConn) {
	accepted := make(chan net.Conn, 1)
	f.gateway.serve(flow4.Service, func(c net.Conn) { accepted <- c; <-t.Context().Done() })
	client = f.client.dial(flow4)
	await(t, "a connection", func() bool { return len(accepted) > 0 })
	server = (<-accepted).(*net.TCPConn)
	must(t, errors.Join(client.SetKeepAlive(false), server.SetKeepAlive(false)))
	return client, server
}

func TestAPacketThatIsHeldIsKeptThoughNobodyKeepsTheHold(t *testing.T) {
	bug := testkit.KnownBug(t, "K17")
	if !outlastsItsAgent(t, false) {
		bug.Errorf("it was dropped, so its client must wait for its own next try")
	}
}

func TestAProgramThatTakesFirstPlaceInAFreezeLetsNothingPastTheFence(t *testing.T) {
	needTCX(t)
	t.Parallel()
	bug := testkit.KnownBug(t, "K27b")
	f := newFleet(t)
	c, server := f.connectSilently(t)
	f.gateway.Do(f.gate.CheckFence)
	f.gate.SetRecord(slot, steering.Record{Phase: steering.Frozen})
	routeAll(f.gate, inHandoff)
	f.gateway.addStranger()
	_, err := server.Write([]byte{1})
	must(t, err)
	if _, err := io.ReadFull(c, make([]byte, 1)); err == nil {
		bug.Errorf("a frozen socket's byte reached its client")
	}
}

// Its agent has its buckets, and the worker's next try for a link is up to 200 ms away.
func TestAGatewayThatHasJustBootedAnswersForAWorkerThatStartedFirst(t *testing.T) {
	t.Parallel()
	bug := testkit.KnownBug(t, "T3b")
	f := newFleet(t)
	must(t, f.gate.ClosePort(flow4.Service.Port()))
	f.gateway.serveEcho(flow4.Service)
	f.client.sendRaw(segment(flow4.Client, flow4.Service, layers.TCP{SYN: true}, nil))
	dropped := func() bool { return counters(t, f.gate)["drop_closed_port"] > 0 }
	if await(t, "its fate", func() bool { return dropped() || counters(t, f.gate)["sent"] > 0 }); dropped() {
		bug.Errorf("the SYN was dropped, so its client waits a second")
	}
}

// A front's last packets queue up for a machine that keeps pausing, and takes in one each time that it wakes.
func TestOldPacketsCannotKeepALeaseUntilItsGatewayIsDead(t *testing.T) {
	t.Parallel()
	bug := testkit.KnownBug(t, "W42b")
	g := detachedGate(t)
	setting{bucket: local}.apply(t, g, flow4)
	for _, pause := range []time.Duration{time.Second, 100 * time.Millisecond} { // the second is too short to be a leap
		leaseFor(g, failover.Lease)
		for age := time.Duration(0); age < failover.LeaseOver; age += pause {
			woke := readClock(unix.CLOCK_BOOTTIME)
			_, _, err := run(g.objects.GateIngress, arriving(tunnel{frontAddr, gateAddr, 50000, 0, clockReading(-age), 1}.around(request(flow4))))
			must(t, err)
			if left := time.Duration(g.lease.until.Load() - woke); left > 0 && age+left > failover.LeaseOver {
				bug.Errorf("it may send for %v after the front last vouched, and is dead after %v", age+left, failover.LeaseOver)
				return
			}
			g.lease.until.Add(-int64(pause))
		}
	}
}

// The owner has given the tuple to the first holder that listed it. It still awaits another, on which the client may have connected since.
func TestNoRepeatLeavesWhileAnotherHolderMayHaveItsClient(t *testing.T) {
	t.Parallel()
	bug := testkit.KnownBug(t, "K19d")
	f := newFleet(t)
	_, beat := f.loseBucketAfterACut(t, flow4, true)
	routeAll(f.peer, steering.Route{Kind: steering.Local, Epoch: 3, Quiet: true, Peer: peerAddr.Next()})
	must(t, f.peer.SetFlow(flow4, steering.Route{Kind: steering.Forward, Peer: gateAddr}))
	f.steerAll(peerAddr, 3)
	cameBack := func() bool { return counters(t, f.gate)["repeats_heard"] > 0 }
	next := counters(t, f.front)["repeats_steered"] + 1 // its fate is known once another has followed it
	await(t, "a repeat's fate", func() bool { beat(); return counters(t, f.front)["repeats_steered"] > next || cameBack() })
	if cameBack() {
		bug.Errorf("the owner passed it back, so a client of that holder gets a second gateway's SYN-ACK")
	}
}
