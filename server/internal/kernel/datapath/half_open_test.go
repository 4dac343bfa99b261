package datapath

import (
	"testing"
	"time"

	"github.com/gopacket/gopacket/layers"
	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// Linux forgets a half-open connection if it is told that a repeat of its SYN-ACK was not sent.
func TestAHalfOpenConnectionOutlivesAHold(t *testing.T) {
	eachFamily(t, func(t *testing.T, flow steering.Flow) {
		f := newFleet(t)
		f.gateway.serveEcho(flow.Service)
		f.client.Run("nft", "add table inet lossy; add chain inet lossy out { type filter hook output priority 0; };"+
			"add rule inet lossy out tcp flags & syn == 0 drop")
		c := f.client.dial(flow)

		f.gate.SetRecord(slot, steering.Record{Phase: steering.Holding})
		routeAll(f.gate, inHandoff)
		await(t, "a repeat of the SYN-ACK", func() bool { return counters(t, f.gate)["fenced_syn_ack"] > 0 })
		f.gate.SetPhase(slot, steering.Aborted)
		f.client.Run("nft", "delete table inet lossy")
		echo(t, c, 100, func() {})
	})
}

// Each case gets a SYN from a client that says no more, and decides what becomes of the repeats of its SYN-ACK.
func TestASynAckIsRepeatedUnlessAnotherGatewayMayHaveTheConnection(t *testing.T) {
	unproven := func(f *fleet) { f.gate.AllowResets(0) }
	unheard := func(f *fleet) func() {
		pinger := f.frontHost.openPinger(layout)
		return func() { pinger.HeartbeatToSilent(gateAddr, true) }
	}
	succeed := func(f *fleet) {
		routeAll(f.gate, steering.Route{Kind: steering.Local, Epoch: 1, Quiet: true, Peer: peerAddr})
	}
	for name, c := range map[string]struct {
		before    func(*fleet)
		meanwhile func(*fleet) func()
		repeated  bool
	}{
		"with no agent":              {unproven, (*fleet).heartbeat, true},
		"on a successor":             {succeed, (*fleet).heartbeat, true},
		"unheard, with no successor": {func(*fleet) {}, unheard, true},
		"unheard":                    {unproven, unheard, false},
		"with no lease":              {func(f *fleet) { f.deafenFront(); lapse(f.gate) }, (*fleet).heartbeat, false},
		"back from a freeze": {unproven, func(f *fleet) func() {
			time.Sleep(600 * time.Millisecond) // or the SYN might have been what woke it
			beat := f.heartbeat()
			lapse(f.gate)
			await(f.gateway.t.(*testing.T), "a lease", func() bool { beat(); return f.gate.Leased() })
			return beat
		}, false},
		"on a successor whose client took another answer": {succeed, func(f *fleet) func() {
			return func() {
				f.client.sendRaw(segment(flow4.Client, flow4.Service, layers.TCP{ACK: true, Seq: 1, Ack: 1}, nil))
			}
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFleet(t)
			f.gateway.serveEcho(flow4.Service)
			f.client.Run("nft", "add table inet deaf; add chain inet deaf in { type filter hook input priority 0; };"+
				"add rule inet deaf in tcp sport 7000 drop")
			c.before(f)
			await(t, "the answer", func() bool {
				f.client.sendRaw(segment(flow4.Client, flow4.Service, layers.TCP{SYN: true}, nil))
				time.Sleep(200 * time.Millisecond)
				return counters(t, f.gate)["sent"] > 0
			})
			meanwhile := c.meanwhile(f)

			// A test that is held up may miss the first repeat. Then a later one will do.
			want := "fenced_syn_ack"
			if c.repeated {
				want = "sent"
			}
			before := counters(t, f.gate)
			await(t, want, func() bool { meanwhile(); return counters(t, f.gate)[want] > before[want] })
			if c.repeated && counters(t, f.gate)["fenced_syn_ack"] > 0 {
				t.Error("a repeat was kept in")
			}
		})
	}
}

func (h *host) sendRaw(packet []byte) {
	h.Do(func() error {
		fd, err := unix.Socket(unix.AF_INET, unix.SOCK_RAW|unix.SOCK_CLOEXEC, unix.IPPROTO_RAW)
		if err != nil {
			return err
		}
		defer unix.Close(fd)
		return unix.Sendto(fd, packet, 0, &unix.SockaddrInet4{Addr: [4]byte(packet[16:])})
	})
}
