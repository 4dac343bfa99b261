package datapath

import (
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/gopacket/gopacket/layers"
	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// leap leaves a gate as a slow packet does, or some node's first, until endLeap.
func leap(g *Gate) {
	now := readClock(unix.CLOCK_BOOTTIME)
	g.lease.resetsUntil.Store(now + int64(failover.ResetProof))
	atomic.StoreInt64(&g.lease.leapt, now)
}

func endLeap(g *Gate) { g.lease.resetsUntil.Store(math.MaxInt64) }

func TestADeadGatewaysClientLosesNoTryToALeap(t *testing.T) {
	t.Parallel()
	eachFamily(t, func(t *testing.T, flow steering.Flow) {
		f := newFleet(t)
		f.client.IP("route change default via 10.0.1.1 rto_min 100s", "route change default via fd00:1::1 rto_min 100s") // it has backed off
		f.client.Sysctl("net.ipv4.tcp_early_retrans", "0")
		f.peerHost.serveEcho(flow.Service)
		routeAll(f.peer, local)
		f.steerAll(peerAddr, 2)
		c := f.client.dial(flow)
		echo(t, c, 1, func() {})

		routeAll(f.gate, steering.Route{Kind: steering.Local, Epoch: 3})
		f.steerAll(gateAddr, 3)
		beat := f.heartbeat()
		for range 5 { // a busy machine may outwait what is kept
			leap(f.gate)
			before := counters(t, f.gate)["fenced_unproven_reset"]
			_, err := c.Write([]byte{1})
			if errors.Is(err, syscall.ECONNRESET) {
				return
			}
			await(t, "a reset to be put off", func() bool { return counters(t, f.gate)["fenced_unproven_reset"] > before })
			endLeap(f.gate)
			beat()
			must(t, c.SetReadDeadline(time.Now().Add(time.Second)))
			if _, err = c.Read(make([]byte, 1)); errors.Is(err, syscall.ECONNRESET) {
				return
			}
		}
		t.Error("the client was not reset")
	})
}

func TestAKeptResetIsNotSentOnceItCouldBeWrong(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*fleet){
		"its tuple has a socket": func(f *fleet) { f.gateway.serveEcho(flow4.Service); echo(t, f.client.dial(flow4), 1, func() {}) },
		"it has a route away":    func(f *fleet) { must(t, f.gate.SetFlow(flow4, forward)) },
		"its bucket has left":    func(f *fleet) { f.gate.SetBucket(layout.Bucket(flow4), forward) },
		"its bucket is quiet":    func(f *fleet) { f.gate.SetBucket(layout.Bucket(flow4), inherited) },
	} {
		f, last := newFleet(t), neighbourOf(flow4)
		heard, beat := f.client.watchSegments(), f.heartbeat()
		keep := func(flow steering.Flow) {
			leap(f.gate)
			_, _, err := run(f.gate.objects.GateEgress, leaving(reply(flow, reset)))
			must(t, err)
		}
		keep(flow4)
		change(f)
		await(t, "the reset that was kept after it", func() bool {
			keep(last)
			endLeap(f.gate)
			beat()
			return slices.ContainsFunc(heard(), func(s *layers.TCP) bool {
				if s.RST && uint16(s.DstPort) == flow4.Client.Port() {
					t.Errorf("it was sent, though %s", name)
				}
				return s.RST && uint16(s.DstPort) == last.Client.Port()
			})
		})
	}
}
