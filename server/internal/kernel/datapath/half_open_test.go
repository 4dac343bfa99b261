package datapath

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gopacket/gopacket/layers"
	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/internal/testkit"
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
		return func() { pinger.HeartbeatToSilent(gateAddr, true, f.front.Digests()(gateAddr)) }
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
		"with no daemon at all":      {unproven, func(f *fleet) func() { return func() { lapse(f.gate) } }, true},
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
		"back from a freeze, with a successor": {func(f *fleet) { unproven(f); f.awaitSteering() }, func(f *fleet) func() {
			time.Sleep(600 * time.Millisecond)
			beat := f.heartbeat()
			lapse(f.gate)
			f.front.Steer(layout.Bucket(flow4), peerAddr, 2)
			await(f.gateway.t.(*testing.T), "a lease", func() bool { beat(); return f.gate.Leased() })
			// By the second repeat, the same heartbeats with no successor would have ended the doubt.
			await(f.gateway.t.(*testing.T), "the first repeat", func() bool { beat(); return counters(f.gateway.t, f.gate)["fenced_syn_ack"] > 0 })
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

// A listener that defers, like one whose queue is full, drops the last ACK and asks for it again.
func TestASuccessorAsksAgainForAnACKThatItsListenerDropped(t *testing.T) {
	t.Parallel()
	eachFamily(t, func(t *testing.T, flow steering.Flow) {
		f := newFleet(t)
		routeAll(f.gate, steering.Route{Kind: steering.Local, Epoch: 1, Quiet: true, Peer: peerAddr})
		var ln *net.TCPListener
		f.gateway.Do(func() (err error) {
			ln, err = net.ListenTCP("tcp", net.TCPAddrFromAddrPort(flow.Service))
			return err
		})
		defer ln.Close()
		raw, err := ln.SyscallConn()
		must(t, err)
		must(t, raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.SOL_TCP, unix.TCP_DEFER_ACCEPT, 1) }))
		must(t, err)
		f.client.dial(flow)
		must(t, ln.SetDeadline(time.Now().Add(patience)))
		c, err := ln.Accept()
		must(t, err)
		c.Close()
	})
}

// awaitSteering has the front tell the gate which buckets it has.
func (f *fleet) awaitSteering() {
	beat := f.heartbeat()
	await(f.gateway.t.(*testing.T), "a heartbeat", func() bool { beat(); return counters(f.gateway.t, f.gate)["heartbeats_answered"] > 0 })
}

// cutInAHandshake loses a client's last ACK, and then the lease of a gateway that has no agent.
func (f *fleet) cutInAHandshake(t *testing.T, flow steering.Flow, meanwhile func()) (greeted *atomic.Bool, beat func()) {
	f.gate.AllowResets(0)
	f.awaitSteering()
	greeted = new(atomic.Bool)
	f.gateway.serve(flow.Service, func(net.Conn) { greeted.Store(true) })
	f.client.Run("nft", "add table inet lossy; add chain inet lossy out { type filter hook output priority 0; };"+
		"add rule inet lossy out tcp flags & syn == 0 drop")
	f.client.dial(flow)
	time.Sleep(600 * time.Millisecond) // or the SYN might have been what woke it
	beat = f.heartbeat()
	beat()
	lapse(f.gate)
	meanwhile()
	await(t, "a lease", func() bool { beat(); return f.gate.Leased() })
	f.client.Run("nft", "delete table inet lossy")
	return greeted, beat
}

func TestAClientThatAwaitsAGreetingOutlivesACutWithNoAgent(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	greeted, beat := f.cutInAHandshake(t, flow4, func() {})
	const turns = 500 * time.Millisecond // in which every front has its say
	began, last, gap := time.Now(), time.Now(), time.Duration(0)
	steady := func() { beat(); gap, last = max(gap, time.Since(last)), time.Now() }
	await(t, "the fronts' turns", func() bool { steady(); return time.Since(began) > 2*turns })
	before := counters(t, f.gate)["fenced_syn_ack"]
	await(t, "the greeting", func() bool { steady(); return greeted.Load() })
	if counters(t, f.gate)["fenced_syn_ack"] > before && gap < turns/2 { // longer would be a new silence
		t.Error("the cut is over, and the gate kept in a repeat that would have woken the client")
	}
}

func TestAClientThatAwaitsAGreetingOutlivesASuccessionWithNoAgent(t *testing.T) {
	t.Parallel()
	eachFamily(t, func(t *testing.T, flow steering.Flow) {
		t.Parallel()
		f := newFleet(t)
		greeted, beat := f.cutInAHandshake(t, flow, func() { f.succeed(t) })
		await(t, "the greeting", func() bool { beat(); return greeted.Load() })
	})
}

func TestAClientThatAwaitsAGreetingOutlivesAnAgentThatHadCededItsBucket(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	greeted, beat := f.cutInAHandshake(t, flow4, func() {
		f.succeed(t)
		must(t, f.gate.SetFlow(flow4, steering.Route{Kind: steering.Local}))
		routeAll(f.gate, steering.Route{Kind: steering.Forward, Epoch: 2, Peer: peerAddr, Ceded: true})
		must(t, f.peer.SetFlow(flow4, steering.Route{Kind: steering.Forward, Peer: gateAddr}))
	})
	await(t, "the greeting", func() bool { beat(); return greeted.Load() })
}

func TestASuccessorPassesBackNoRepeatForAClientOfItsOwn(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	f.peerHost.serveEcho(flow4.Service)
	f.peerHost.Sysctl("net.ipv4.tcp_syncookies", "2") // so that it has no socket to go by
	greeted, beat := f.cutInAHandshake(t, flow4, func() {
		f.succeed(t)
		f.peerHost.Run("nft", "add table inet lossy; add chain inet lossy out { type filter hook output priority 0; };"+
			"add rule inet lossy out tcp sport 7000 drop")
		f.client.sendRaw(segment(flow4.Client, flow4.Service, layers.TCP{SYN: true}, nil))
	})
	await(t, "a repeat to go round", func() bool { beat(); return counters(t, f.peer)["repeats_heard"] > 0 })
	time.Sleep(100 * time.Millisecond)
	if greeted.Load() || counters(t, f.gate)["repeats_heard"] > 0 {
		t.Error("it came back")
	}
}

// A handoff's messages go behind the SYN-ACKs that its source has sent, but ahead of a cookie.
func TestNoSynAckLeavesAFullLinkAfterAHandoffsMessage(t *testing.T) {
	t.Parallel()
	bug := testkit.KnownBug(t, "K15")
	f := newFleet(t)
	f.gateway.Sysctl("net.ipv4.tcp_syncookies", "2")
	f.gateway.serveEcho(flow4.Service)
	overtaken := f.fillLink(t)

	f.client.sendRaw(segment(flow4.Client, flow4.Service, layers.TCP{SYN: true}, nil))
	await(t, "the SYN-ACK to pass the gate", func() bool { return counters(t, f.gate)["sent"] > 0 })
	if overtaken(func(s *layers.TCP) bool { return s.SYN }) {
		bug.Errorf("the SYN-ACK left after the message that lets another gateway send")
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
