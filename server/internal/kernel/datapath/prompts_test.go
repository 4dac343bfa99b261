package datapath

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// doubtAHandshake loses a client's last ACK, and returns once the gate has kept in the last repeat that the socket will make.
// That socket then has 4 s to live.
func (f *fleet) doubtAHandshake(t *testing.T, flow steering.Flow) (client *net.TCPConn, accepted *atomic.Bool) {
	accepted = new(atomic.Bool)
	f.gate.AllowResets(0)
	f.gateway.Sysctl("net.ipv4.tcp_synack_retries", "2")
	f.gateway.serve(flow.Service, func(net.Conn) { accepted.Store(true) })
	f.client.Run("nft", "table inet lossy { chain out { type filter hook output priority 0; tcp flags & syn == 0 drop; }; }")
	client = f.client.dial(flow)
	must(t, client.SetKeepAlive(false))
	beat, began := f.unansweredHeartbeat(), time.Now()
	await(t, "the repeats", func() bool {
		beat()
		return counters(t, f.gate)["fenced_syn_ack"] > 0 && time.Since(began) > 3300*time.Millisecond
	})
	f.client.Run("nft", "delete table inet lossy")
	return client, accepted
}

// On a slow host the socket may expire first, so either end will do.
func TestAClientThatAwaitsAGreetingIsWokenAsTheDoubtEnds(t *testing.T) {
	t.Parallel()
	eachFamily(t, func(t *testing.T, flow steering.Flow) {
		t.Parallel()
		f := newFleet(t)
		client, accepted := f.doubtAHandshake(t, flow)
		f.gate.AllowResets(1 << 60)
		beat := f.heartbeat()
		await(t, "the handshake's end", func() bool { beat(); return accepted.Load() || tcpState(t, client) == unix.BPF_TCP_CLOSE })
		t.Logf("accepted: %t", accepted.Load())
	})
}

func TestAClientWhoseHandshakeExpiredInDoubtIsResetOnceItsBucketIsBack(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	client, _ := f.doubtAHandshake(t, flow4)
	routeAll(f.gate, steering.Route{Kind: steering.Forward, Epoch: 2, Peer: peerAddr, Ceded: true})
	f.gate.AllowResets(1 << 60)
	beat, sent := f.heartbeat(), counters(t, f.gate)["sent"]
	await(t, "the socket to expire", func() bool { beat(); return f.gateway.Run("ss", "-Htn", "state", "syn-recv") == "" })
	if counters(t, f.gate)["sent"] > sent {
		t.Error("it sent to a client that may be its successor's")
	}
	routeAll(f.gate, steering.Route{Kind: steering.Local, Epoch: 3})
	await(t, "the reset", func() bool { beat(); return tcpState(t, client) == unix.BPF_TCP_CLOSE })
}
