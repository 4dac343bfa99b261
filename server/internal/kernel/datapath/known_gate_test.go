package datapath

import (
	"testing"

	"github.com/gopacket/gopacket/layers"
	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/server/internal/core/steering"
)

func TestAProgramThatTakesFirstPlaceAfterTheCheckLetsNoRepeatPastTheFence(t *testing.T) {
	needTCX(t)
	t.Parallel()
	bug := testkit.KnownBug(t, "K27")
	f := newFleet(t)
	client, server := f.connectSilently(t)
	f.client.Run("nft", "add table inet lossy; add chain inet lossy in { type filter hook input priority 0; }; add rule inet lossy in tcp sport 7000 drop")
	_, err := server.Write([]byte{1})
	must(t, err)
	f.gate.SetRecord(slot, steering.Record{Phase: steering.Frozen})
	routeAll(f.gate, inHandoff)
	f.gateway.Do(f.gate.CheckFence)
	f.client.Run("nft", "delete table inet lossy")
	f.gateway.addStranger()
	if n, _ := client.Read(make([]byte, 1)); n > 0 {
		bug.Errorf("a frozen socket's retransmission reached its client")
	}
}

// The gateway is unheard, and has no agent to tell it that it has no successor.
func TestAClientThatAwaitsAGreetingIsWokenByAGatewayInDoubt(t *testing.T) {
	t.Parallel()
	bug := testkit.KnownBug(t, "V40")
	f := newFleet(t)
	f.gate.AllowResets(0)
	f.gateway.serveEcho(flow4.Service)
	f.client.Run("nft", "add table inet deaf; add chain inet deaf in { type filter hook input priority 0; }; add rule inet deaf in tcp sport 7000 drop")
	pinger := f.frontHost.openPinger(layout)
	f.client.sendRaw(segment(flow4.Client, flow4.Service, layers.TCP{SYN: true}, nil))
	keptIn := func() bool { return counters(t, f.gate)["fenced_syn_ack"] > 0 }
	await(t, "some repeats", func() bool {
		pinger.HeartbeatToSilent(gateAddr, true, f.front.Digests()(gateAddr))
		return keptIn() || counters(t, f.gate)["sent"] > 4
	})
	if keptIn() {
		bug.Errorf("the repeat of its SYN-ACK was kept in")
	}
}

func TestAUserTimeoutOutlastsACutThatTheLeaseHasYetToShow(t *testing.T) {
	t.Parallel()
	cgroup := inOwnCgroup(t)
	if cgroup == "" {
		return
	}
	bug := testkit.KnownBug(t, "E8b")
	f := newFleet(t)
	must(t, f.gate.GuardBinds(cgroup))
	_, server := f.connectSilently(t)
	setUserTimeout(t, server, 1)
	f.frontHost.IP("link set eth0 down")
	_, err := server.Write([]byte{1})
	must(t, err)
	ended := func() bool { return tcpState(t, server) == unix.BPF_TCP_CLOSE }
	if await(t, "several tries", func() bool { return ended() || counters(t, f.gate)["sent"] > 7 }); ended() {
		bug.Errorf("the connection has timed out")
	}
}
