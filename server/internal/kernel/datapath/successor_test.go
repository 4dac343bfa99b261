package datapath

import (
	"crypto/rand"
	"errors"
	"io"
	"math"
	"net"
	"net/netip"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/gopacket/gopacket/layers"

	"github.com/tidewater/relay/server/internal/core/steering"
)

func TestACopyGoesOnlyToEarlierOwners(t *testing.T) {
	const copied = 0x4000
	g := detachedGate(t)
	packet := request(flow4)
	earlier := steering.Route{Kind: steering.Forward, Epoch: 2, Peer: otherPeer}
	delivered, dropped := fate{pass, "delivered", arriving(packet)}, fate{verdict: drop, counter: "drop_copy"}
	passedOn := fate{redirect, "forwarded", arriving(tunnel{gateAddr, otherPeer, 50000, 2, copied, 3}.around(packet))}
	for name, c := range map[string]struct {
		setting
		want fate
	}{
		"an owner that does not know":     {setting{bucket: local}, delivered},
		"one that had moved it on":        {setting{bucket: earlier}, passedOn},
		"one that has ceded":              {setting{bucket: steering.Route{Kind: steering.Forward, Epoch: 3, Peer: otherPeer}}, dropped},
		"one that knows a later owner":    {setting{bucket: forward}, passedOn},
		"one that has ceded, and has it":  {setting{bucket: forward, flow: &local}, delivered},
		"one that has been given it back": {setting{bucket: steering.Route{Kind: steering.Local, Epoch: 4}}, dropped},
	} {
		t.Run(name, func(t *testing.T) {
			c.apply(t, g, flow4)
			c.want.check(t, g, g.objects.GateIngress, arriving(tunnel{frontAddr, gateAddr, 50000, 1, copied, 3}.around(packet)))
		})
	}
}

func (f *fleet) steerAll(to netip.Addr, e steering.Epoch) {
	for b := range steering.Bucket(layout.Buckets) {
		f.front.Steer(b, to, e)
	}
}

func neighbourOf(flow steering.Flow) steering.Flow {
	return steering.NewFlow(netip.AddrPortFrom(flow.Client.Addr(), flow.Client.Port()+1), flow.Service)
}

func TestASuccessorServesNewClientsAndPassesOnTheOld(t *testing.T) {
	for name, cookies := range map[string]string{"request sockets": "0", "cookies": "2"} {
		t.Run(name, func(t *testing.T) {
			eachFamily(t, func(t *testing.T, flow steering.Flow) {
				f := newFleet(t)
				f.peerHost.Sysctl("net.ipv4.tcp_syncookies", cookies)
				// Namespaces share one secret, so the old owner could take the successor's cookie for its own.
				f.gateway.Sysctl("net.ipv4.tcp_syncookies", "0")
				f.gateway.serveEcho(flow.Service)
				f.peerHost.serveEcho(flow.Service)
				old := f.client.dial(flow)
				echo(t, old, 1, func() {})

				must(t, f.gate.SetMember(peerAddr, true))
				f.gate.AllowResets(0)
				routeAll(f.peer, steering.Route{Kind: steering.Local, Epoch: 2, Quiet: true, Peer: gateAddr})
				f.steerAll(peerAddr, 2)
				fresh := f.client.dial(neighbourOf(flow))
				echo(t, old, 1_000_000, func() {})
				echo(t, fresh, 1, func() {})
				copies := counters(t, f.peer)["copied"]
				if echo(t, fresh, 1_000_000, func() {}); counters(t, f.peer)["copied"] > copies+10 {
					t.Error("the successor copies its own connection's packets")
				}

				// A stale front feeds the old owner, which knows nothing of the new connection.
				f.steerAll(gateAddr, 1)
				before := counters(t, f.gate)["fenced_unproven_reset"]
				echo(t, fresh, 1, func() {
					await(t, "a reset to be fenced", func() bool { return counters(t, f.gate)["fenced_unproven_reset"] > before })
					f.steerAll(peerAddr, 2)
				})
			})
		})
	}
}

func TestAConnectionsOwnResetNeedsNoProof(t *testing.T) {
	eachFamily(t, func(t *testing.T, flow steering.Flow) {
		f := newFleet(t)
		f.gate.AllowResets(0)
		routeAll(f.gate, inherited)
		f.gateway.serve(flow.Service, func(c net.Conn) {
			_, _ = c.Read(make([]byte, 1))
			_ = c.(*net.TCPConn).SetLinger(0)
			_ = c.Close() // the client checks the outcome
		})
		c := f.client.dial(flow)
		_, err := c.Write([]byte{1})
		must(t, err)
		if _, err := io.ReadAll(c); !errors.Is(err, syscall.ECONNRESET) {
			t.Errorf("got %v, want a reset", err)
		}
	})
}

func TestASuccessorSeesWhetherTheOldOwnerStillSends(t *testing.T) {
	f := newFleet(t)
	f.gateway.serveEcho(flow4.Service)
	f.peerHost.serve(flow4.Service, func(c net.Conn) { _, _ = io.CopyN(c, c, 10) }) // the client checks the outcome
	old := f.client.dial(flow4)
	echo(t, old, 1, func() {})
	must(t, f.gate.SetMember(peerAddr, true))
	f.gate.AllowResets(0)
	routeAll(f.peer, steering.Route{Kind: steering.Local, Epoch: 2, Quiet: true, Peer: gateAddr})
	f.steerAll(peerAddr, 2)
	activeAfter := func(c net.Conn) bool {
		for range 10 {
			echo(t, c, 1, func() {})
		}
		must(t, c.Close())
		time.Sleep(100 * time.Millisecond)
		return f.sign(t) != 0
	}
	if activeAfter(f.client.dial(neighbourOf(flow4))) {
		t.Error("it took its own connection for the old owner's")
	}
	if !activeAfter(old) {
		t.Error("it did not notice")
	}
}

// awaitLatecomer has a client's last ACK come after its bucket has left the gateway for the peer.
func awaitLatecomer(t *testing.T, flow steering.Flow) (f *fleet, late net.Conn, noted func() []steering.Flow) {
	return awaitLatecomerOf(t, flow, func(*host) {})
}

func awaitLatecomerOf(t *testing.T, flow steering.Flow, prepare func(*host)) (f *fleet, late net.Conn, noted func() []steering.Flow) {
	f = newFleetOf(t, prepare)
	f.gateway.Sysctl("net.ipv4.tcp_syncookies", "2")
	f.gateway.serveEcho(flow.Service)
	f.peerHost.serveEcho(flow.Service)
	f.client.Run("nft", "table inet stall { chain out { type filter hook output priority 0; tcp flags & syn == 0 drop; }; }")
	late = f.client.dial(flow)

	must(t, f.gate.SetMember(peerAddr, true))
	routeAll(f.gate, steering.Route{Kind: steering.Forward, Epoch: 2, Peer: peerAddr})
	routeAll(f.peer, steering.Route{Kind: steering.Local, Epoch: 2, Quiet: true, Peer: gateAddr})
	f.steerAll(peerAddr, 2)
	for b := range steering.Bucket(layout.Buckets) {
		must(t, f.gate.AwaitLatecomers(b, 2, math.MaxInt64, nil))
	}
	noted = func() (flows []steering.Flow) {
		f.gate.Handshakes(func(f steering.Flow, _ bool, _ time.Duration) { flows = append(flows, f) })
		return flows
	}
	noted()
	f.client.Run("nft", "delete", "table", "inet", "stall")
	return f, late, noted
}

// Here both gateways have one kernel, so either could take the other's cookie.
func TestOnlyACookieThatTheOwnerRefusesIsALatecomer(t *testing.T) {
	eachFamily(t, func(t *testing.T, flow steering.Flow) {
		f, late, noted := awaitLatecomer(t, flow)
		echo(t, late, 1, func() {
			await(t, "the latecomer to be noted", func() bool { return slices.Contains(noted(), flow) })
			must(t, f.gate.SetFlow(flow, steering.Route{Kind: steering.Local}))
		})

		f.peerHost.Sysctl("net.ipv4.tcp_syncookies", "2")
		dropped := counters(t, f.gate)["drop_copy"]
		echo(t, f.client.dial(neighbourOf(flow)), 1, func() {})
		await(t, "the copy of the owner's own handshake to be dropped", func() bool { return counters(t, f.gate)["drop_copy"] > dropped })
		if slices.Contains(noted(), neighbourOf(flow)) {
			t.Error("both gateways have the owner's new client")
		}
	})
}

// The flood follows the bucket, and then the owner's kernel looks at cookies too.
func TestAnOwnerNeverTakesASegmentThatItHasRefused(t *testing.T) {
	eachFamily(t, func(t *testing.T, flow steering.Flow) {
		f, late, noted := awaitLatecomer(t, flow)
		echo(t, late, 1, func() {
			await(t, "the latecomer to be noted", func() bool { return slices.Contains(noted(), flow) })
			f.peerHost.Sysctl("net.ipv4.tcp_syncookies", "2")
			echo(t, f.client.dial(neighbourOf(flow)), 1, func() {})
			delivered := counters(t, f.gate)["delivered"]
			await(t, "its first segment to be repeated", func() bool {
				return counters(t, f.gate)["delivered"] > delivered || f.peerHost.statistic("TcpExtSyncookiesRecv") > 1
			})
			if f.peerHost.statistic("TcpExtSyncookiesRecv") > 1 {
				t.Fatal("both gateways have the latecomer, and its first bytes")
			}
			must(t, f.gate.SetFlow(flow, steering.Route{Kind: steering.Local}))
		})
	})
}

// A second segment must not clear the way for a repeat of the first. After a first of one byte, it passes for a cookie itself.
func TestAnOwnerTakesNoneOfALatecomersSegments(t *testing.T) {
	for name, first := range map[string]int{"short": 1, "long": 100} {
		t.Run(name, func(t *testing.T) {
			flow := flow4
			f, late, noted := awaitLatecomer(t, flow)
			f.client.Sysctl("net.ipv4.tcp_early_retrans", "0") // so that only the first is repeated
			sent := make([]byte, first+1)
			rand.Read(sent)
			_, err := late.Write(sent[:first])
			must(t, err)
			await(t, "the latecomer to be noted", func() bool { return slices.Contains(noted(), flow) })
			f.peerHost.Sysctl("net.ipv4.tcp_syncookies", "2")
			echo(t, f.client.dial(neighbourOf(flow)), 1, func() {})

			delivered := counters(t, f.gate)["delivered"]
			_, err = late.Write(sent[first:])
			must(t, err)
			taken := func() bool { return f.peerHost.statistic("TcpExtSyncookiesRecv") > 1 }
			await(t, "a second segment, and a repeat", func() bool { return counters(t, f.gate)["delivered"] >= delivered+2 || taken() })
			if taken() {
				t.Fatal("both gateways have the latecomer")
			}

			must(t, f.gate.SetFlow(flow, steering.Route{Kind: steering.Local}))
			got := make([]byte, len(sent))
			_, err = io.ReadFull(late, got)
			must(t, err)
			if !slices.Equal(got, sent) {
				t.Fatal("other bytes came back than were sent")
			}
		})
	}
}

func TestNoSynAckLeavesForATupleThatIsBeingDecided(t *testing.T) {
	g := detachedGate(t)
	sent, fenced := fate{verdict: pass, counter: "sent"}, fate{verdict: redirect, counter: "fenced_syn_ack"}
	check := func(want fate, flow steering.Flow, tcp layers.TCP) {
		t.Helper()
		want.check(t, g, g.objects.GateEgress, leaving(reply(flow, tcp)))
	}
	routeAll(g, copying)
	must(t, g.FenceSynAcks([]steering.Flow{flow4}))
	check(fenced, flow4, synAck)
	check(sent, flow4, ack)
	check(sent, flow6, synAck)

	must(t, g.FenceSynAcks([]steering.Flow{flow6}))
	check(sent, flow4, synAck)
	g.undecided = nil // as for a new agent
	must(t, g.FenceSynAcks(nil))
	check(sent, flow6, synAck)
}

// The peer is a successor by now. It also refuses the first segment of a connection that had moved to the owner in between.
func TestAnyOwnersLatecomerIsTakenUnlessItsTupleHasAConnection(t *testing.T) {
	eachFamily(t, func(t *testing.T, flow steering.Flow) {
		f, late, noted := awaitLatecomerOf(t, flow, func(h *host) { h.config.OwnKernel = true })
		// The hosts do share a secret, and from five to seven minutes after a boot every listener looks at cookies, flood or no flood.
		f.peerHost.Sysctl("net.ipv4.tcp_syncookies", "0")
		b := layout.Bucket(flow)
		routeAll(f.peer, steering.Route{Kind: steering.Local, Epoch: 3, Quiet: true, Peer: gateAddr})
		routeAll(f.gate, steering.Route{Kind: steering.Forward, Epoch: 3, Peer: peerAddr, Ceded: true})
		must(t, f.gate.AwaitLatecomers(b, 2, math.MaxInt64, []steering.Flow{flow}))
		echo(t, late, 1, func() {
			await(t, "its copy to be dropped", func() bool { return counters(t, f.gate)["drop_copy"] > 0 })
			if len(noted()) > 0 {
				t.Fatal("its cookie was taken again")
			}
			must(t, f.gate.StopAwaiting(b))
			must(t, f.gate.AwaitLatecomers(b, 2, math.MaxInt64, nil))
			await(t, "the latecomer to be noted", func() bool { return slices.Contains(noted(), flow) })
			must(t, f.gate.SetFlow(flow, steering.Route{Kind: steering.Local}))
		})
		if _, known := f.gate.Opening(flow); known {
			t.Error("its handshake has finished, and could still move")
		}
	})
}
