package datapath

import (
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/kernel/repair"
	"github.com/tidewater/relay/server/internal/kernel/sockdiag"
)

func (h *host) openForger() (forger *repair.Host) {
	h.Do(func() (err error) { forger, err = repair.Open(); return err })
	h.t.Cleanup(func() { forger.Close() })
	return forger
}

func TestATimeWaitWhoseNumbersWerePushedOutAcknowledgesItsClientsFIN(t *testing.T) {
	t.Parallel()
	eachFamily(t, func(t *testing.T, flow steering.Flow) {
		f := newFleet(t)
		forger := f.gateway.openForger()
		c, noted := f.missLastAck(t, flow, 0)
		must(t, f.gate.objects.LastSent.Delete(layout.Hash(flow)))
		var last steering.LastAck
		await(t, "its numbers", func() bool { last = f.gate.AskLastAck(flow, forger.Poke); return last.Ack != 0 })
		if last.Seq != noted.Seq || last.Ack != noted.Ack {
			t.Fatalf("they are %+v, not %+v", last, noted)
		}
		keepEnded(t, f.peer, flow, last)
		f.steerAll(peerAddr, 2)
		f.client.Run("nft", "delete table inet lossy")
		awaitCleanClose(t, c)
	})
}

func TestALapsedLeaseOutlastsTheShortestUserTimeout(t *testing.T) {
	t.Parallel()
	cgroup := inOwnCgroup(t)
	if cgroup == "" {
		return
	}
	f := newFleet(t)
	must(t, f.gate.GuardBinds(cgroup))
	_, server := f.connectSilently(t)
	setUserTimeout(t, server, 1)
	f.frontHost.IP("link set eth0 down")
	lapse(f.gate)
	_, err := server.Write([]byte{1})
	must(t, err)
	ended := func() bool { return tcpState(t, server) == unix.BPF_TCP_CLOSE }
	if await(t, "several tries", func() bool { return ended() || counters(t, f.gate)["fenced_no_lease"] > 10 }); ended() {
		t.Error("the connection has timed out")
	}
}

// Its next timer would end it without sending anything, so the agent makes it send.
func TestAUserTimeoutOutlastsAKeepaliveThatWasLostBeforeTheLapse(t *testing.T) {
	t.Parallel()
	cgroup := inOwnCgroup(t)
	if cgroup == "" {
		return
	}
	f := newFleet(t)
	must(t, f.gate.GuardBinds(cgroup))
	var table *sockdiag.Conn
	f.gateway.Do(func() (err error) { table, err = sockdiag.Open(); return err })
	defer table.Close()
	forger := f.gateway.openForger()
	_, server := f.connectSilently(t)
	unanswered := func() bool { sockets, err := table.Unanswered(); must(t, err); return len(sockets) > 0 }
	if unanswered() {
		t.Fatal("an idle socket is listed")
	}

	const timeout = 600_000
	setUserTimeout(t, server, timeout)
	f.client.Run("nft", "add table inet cut; add chain inet cut in { type filter hook input priority 0; }; add rule inet cut in tcp sport 7000 drop")
	must(t, server.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Hour}))
	await(t, "a keepalive", unanswered)
	f.deafenFront()
	lapse(f.gate)
	await(t, "its timeout to be suspended", func() bool {
		must(t, forger.RepeatSYN(flow4.Service, flow4.Client, 0))
		return userTimeout(t, server) != timeout
	})
}
