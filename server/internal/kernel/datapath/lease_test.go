package datapath

import (
	"errors"
	"io"
	"net"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cilium/ebpf"
	"github.com/gopacket/gopacket/layers"
	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/steering"
)

const kindStamp = kindHeartbeat + 3

func (f *fleet) self() steering.Peer {
	return steering.Peer{Addr: gateAddr, Incarnation: f.gate.Incarnation()}
}

func lapse(g *Gate) { g.lease.until.Store(0) }

// heartbeat returns a function that sends one, as the front's daemon would.
func (f *fleet) heartbeat() func() {
	pinger := f.frontHost.openPinger(layout)
	return func() {
		vouches, err := f.front.Vouching()
		must(f.frontHost.t, err)
		pinger.Heartbeat(gateAddr, vouches(gateAddr), f.front.Digests()(gateAddr))
	}
}

// expectRefusal sends heartbeats until the front has turned the gate down.
func (f *fleet) expectRefusal(t *testing.T) {
	t.Helper()
	before, beat := counters(t, f.front)["stamps_refused"], f.heartbeat()
	await(t, "a refusal", func() bool { beat(); return counters(t, f.front)["stamps_refused"] > before })
	if f.gate.Leased() {
		t.Fatal("the gate has a lease")
	}
}

// deafenFront loses whatever the gate sends to the front.
func (f *fleet) deafenFront() {
	f.router.IP("rule add from " + gateAddr.String() + " to " + frontAddr.String() + " blackhole")
}

func leaseFor(g *Gate, d time.Duration) {
	g.lease.until.Store(readClock(unix.CLOCK_BOOTTIME) + int64(d))
}

func (h *host) openPinger(l steering.Layout) (p *Pinger) {
	h.Do(func() (err error) {
		p, err = OpenPinger(h.config.Addr, l)
		return err
	})
	h.t.Cleanup(func() { p.Close() })
	return p
}

func TestAFrontVouchesForAllButThoseThatItRefuses(t *testing.T) {
	f := newFleet(t)
	lapse(f.gate)
	must(t, f.front.Refuse(steering.Peer{Addr: gateAddr}))
	f.expectRefusal(t)
	must(t, f.front.VouchAgain(gateAddr))
	must(t, f.front.Abstain(true))
	f.expectRefusal(t)
	must(t, f.front.Abstain(false))

	beat := f.heartbeat()
	must(t, f.front.Refuse(steering.Peer{Addr: gateAddr, Incarnation: f.gate.Incarnation() ^ 1}))
	await(t, "a lease for a later incarnation", func() bool { beat(); return f.gate.Leased() })

	must(t, f.front.Refuse(f.self()))
	await(t, "the gate to hear of its death", func() bool { beat(); return f.gate.Retired() })
	distantFront{t, f.gate, 0}.echo(0) // from one that has missed it
	if f.gate.Leased() {
		t.Error("the gate has a lease")
	}
}

func TestAFrontRefusesEveryIncarnationThatIsGone(t *testing.T) {
	f := newFleet(t)
	lapse(f.gate)
	for round := range uint64(4) { // more than there is room for
		gone := []steering.Peer{f.self()}
		for i := range uint64(3000) {
			gone = append(gone, steering.Peer{Addr: gateAddr, Incarnation: round<<32 | i + 2})
		}
		must(t, f.front.RefuseGone(gone))
	}
	must(t, f.front.Refuse(steering.Peer{Addr: gateAddr, Incarnation: 2}))
	f.expectRefusal(t)
}

func TestPingsAndHeartbeatsAreAnswered(t *testing.T) {
	f := newFleet(t)
	pinger := f.peerHost.openPinger(layout)
	expect := func(want Answer) {
		t.Helper()
		await(t, "an answer", func() bool { pinger.Ping(want.Addr); return slices.Contains(pinger.Answers(), want) })
	}
	expect(Answer{Peer: steering.Peer{Addr: frontAddr, Incarnation: f.front.identity.Incarnation}})
	expect(Answer{Peer: f.self(), Stranger: true})
	must(t, f.gate.SetMember(peerAddr, true))
	expect(Answer{Peer: f.self()})

	beat := f.heartbeat()
	for _, member := range []bool{true, false} {
		must(t, f.gate.SetMember(frontAddr, member))
		await(t, "an answer to a heartbeat", func() bool {
			beat()
			answers, err := f.front.Answers()
			must(t, err)
			return slices.Contains(answers, Answer{Peer: f.self(), Stranger: !member})
		})
	}
}

func TestWhatComesStraightFromAFrontKeepsALeaseButCannotReviveIt(t *testing.T) {
	f := newFleet(t)
	f.gateway.serveEcho(flow4.Service)
	c, beat := f.client.dial(flow4), f.heartbeat()
	await(t, "a round trip", func() bool { beat(); return counters(t, f.gate)["lease_renewed"] > 0 })
	f.deafenFront()
	send := func() { _, _ = c.Write([]byte{1}) } // only its arrival matters
	for name, poke := range map[string]func(){"traffic": send, "a heartbeat": beat} {
		await(t, "a longer lease after "+name, func() bool {
			leaseFor(f.gate, time.Second)
			was := f.gate.lease.until.Load()
			poke()
			time.Sleep(10 * time.Millisecond)
			return f.gate.lease.until.Load() > was
		})
	}

	pokeBoth := func() {
		before := counters(t, f.gate)
		await(t, "both to arrive", func() bool {
			send()
			beat()
			now := counters(t, f.gate)
			return now["delivered"] > before["delivered"] && now["heartbeats_answered"] > before["heartbeats_answered"]
		})
	}
	must(t, f.front.Refuse(f.self()))
	pokeBoth() // and whatever was on its way
	leaseFor(f.gate, failover.Lease*2/3)
	was := f.gate.lease.until.Load()
	if pokeBoth(); f.gate.lease.until.Load() != was {
		t.Error("a front that has refused the gateway kept its lease alive")
	}
	must(t, f.front.VouchAgain(gateAddr))
	lapse(f.gate)
	if pokeBoth(); f.gate.Leased() {
		t.Error("the lease was revived without a round trip")
	}
}

// No daemon runs, and the client sends nothing.
func TestASegmentOnItsWayOutRevivesALapsedLease(t *testing.T) {
	eachFamily(t, func(t *testing.T, flow steering.Flow) {
		f := newFleet(t)
		lapse(f.gate)
		accepted := make(chan net.Conn)
		f.gateway.serve(flow.Service, func(c net.Conn) { accepted <- c; <-t.Context().Done() })
		c, server := f.client.dial(flow), <-accepted
		await(t, "a lease", f.gate.Leased)
		for _, size := range []int{1, 10_000} {
			lapse(f.gate)
			_, err := server.Write(make([]byte, size))
			must(t, err)
			_, err = io.ReadFull(c, make([]byte, size))
			must(t, err)
		}
	})
}

// By the time that the cut heals, TCP would be backing off for longer than a lease.
func TestAPushGetsThroughAfterACutThoughOtherFrontsAreOff(t *testing.T) {
	f := newFleet(t)
	f.gateway.Sysctl("net.ipv4.tcp_retries2", "12") // too few to count each refusal
	lapse(f.gate)
	must(t, f.gate.SetMember(frontAddr, false))
	for n := range byte(39) {
		must(t, f.gate.AddFront(netip.AddrFrom4([4]byte{10, 0, 2, 100 + n}), false))
	}
	must(t, errors.Join(f.gate.SetMember(frontAddr, true), f.gate.AddFront(frontAddr, false)))
	accepted := make(chan net.Conn)
	f.gateway.serve(flow4.Service, func(c net.Conn) { accepted <- c; <-t.Context().Done() })
	c, server := f.client.dial(flow4), <-accepted
	must(t, errors.Join(c.SetKeepAlive(false), server.(*net.TCPConn).SetKeepAlive(false)))
	await(t, "a lease", f.gate.Leased)

	f.deafenFront()
	lapse(f.gate)
	_, err := server.Write([]byte{1})
	must(t, err)
	time.Sleep(8 * time.Second)
	f.router.IP("rule del from " + gateAddr.String() + " to " + frontAddr.String() + " blackhole")
	_, err = io.ReadFull(c, make([]byte, 1))
	must(t, err)
}

func TestFencedKeepalivesEndNoConnection(t *testing.T) {
	f := newFleet(t)
	f.gate.SetRecord(slot, steering.Record{Phase: steering.Aborted})
	routeAll(f.gate, inHandoff)
	f.gateway.serve(flow4.Service, func(c net.Conn) {
		_ = c.(*net.TCPConn).SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second, Count: 3})
		_, _ = io.Copy(c, c) // the client checks the outcome
	})
	c := f.client.dial(flow4)
	f.deafenFront()
	for _, fence := range []func(){func() { lapse(f.gate) }, func() { f.gate.SetPhase(slot, steering.Frozen) }} {
		echo(t, c, 1, func() {})
		fence()
		time.Sleep(5500 * time.Millisecond)
		leaseForEver(f.gate)
		f.gate.SetPhase(slot, steering.Aborted)
	}
	echo(t, c, 1, func() {})
}

// A host that is its own front has a lease whatever becomes of the network.
func TestKeepalivesEndNoConnectionWhileNothingArrives(t *testing.T) {
	f := newFleet(t)
	f.gateway.serve(flow4.Service, func(c net.Conn) {
		_ = c.(*net.TCPConn).SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second, Count: 5})
		_, _ = io.Copy(c, c) // the client checks the outcome
	})
	c := f.client.dial(flow4)
	f.gate.lease.reachedUntil.Store(0)
	echo(t, c, 1, func() {})
	cut := " from " + vip4.String() + " blackhole"
	f.router.IP("rule add" + cut)
	time.Sleep(8 * time.Second)

	before := counters(t, f.gate)["delivered"]
	f.router.IP("rule del" + cut)
	await(t, "the answer to a keepalive", func() bool { return counters(t, f.gate)["delivered"] > before })
	echo(t, c, 1, func() {})
}

func TestTrafficAloneRenewsTheLeaseAndIsNoneTheWorse(t *testing.T) {
	eachFamily(t, func(t *testing.T, flow steering.Flow) {
		f := newFleet(t)
		f.client.retransmitOnlyOnLoss()
		f.gateway.serveEcho(flow.Service)
		c := f.client.dial(flow)
		before := retransmissions(t, c)
		for range 4 {
			leaseFor(f.gate, failover.Lease*2/3)
			was := f.gate.lease.until.Load()
			await(t, "a longer lease", func() bool {
				echo(t, c, 1000, func() {})
				return f.gate.lease.until.Load() > was
			})
		}
		if n := retransmissions(t, c) - before; n > 0 {
			t.Errorf("the client retransmitted %d segments", n)
		}
	})
}

// The lease lapses before the client writes, so it retransmits until there is
// a new one. Once all its data is acknowledged, no traffic need come.
func TestTrafficAloneRevivesALapsedLease(t *testing.T) {
	eachFamily(t, func(t *testing.T, flow steering.Flow) {
		f := newFleet(t)
		f.gateway.serveEcho(flow.Service)
		c := f.client.dial(flow)
		lapse(f.gate)
		echo(t, c, 100_000, func() {})
	})
}

// A socket that was told that it could not send would soon give up.
func TestALapseLooksLikeLoss(t *testing.T) {
	f := newFleet(t)
	accepted := make(chan net.Conn)
	f.gateway.serve(flow4.Service, func(c net.Conn) { accepted <- c; <-t.Context().Done() })
	c, server := f.client.dial(flow4), <-accepted

	f.deafenFront()
	lapse(f.gate)
	_, err := server.Write([]byte("x"))
	must(t, err)
	await(t, "a fenced segment", func() bool { return counters(t, f.gate)["fenced_no_lease"] > 0 })
	if n := f.gateway.Run("ss", "-tinH"); !strings.Contains(n, "unacked:1") {
		t.Errorf("TCP should take the segment for lost, but: %s", n)
	}
	leaseForEver(f.gate)
	_, err = io.ReadFull(c, make([]byte, 1))
	must(t, err)
}

func TestARetiredGateStaysFencedUntilItIsReborn(t *testing.T) {
	f := newFleet(t)
	was := f.self()
	must(t, f.gate.SetFlow(flow4, local))
	f.gate.SetRecord(slot, steering.Record{Phase: steering.Active})
	reopen := func() {
		must(t, f.gate.Close())
		f.gateway.Do(func() (err error) {
			if f.gate, err = OpenGate(f.gateway.config); err != nil {
				return err
			}
			return f.gate.Attach()
		})
	}
	defer func() { must(t, f.gate.Close()) }()

	f.gate.Retire()
	if reopen(); !f.gate.Retired() || f.gate.Leased() {
		t.Fatal("the retirement was forgotten")
	}
	fate{verdict: redirect, counter: "fenced_no_lease"}.check(t, f.gate, f.gate.objects.GateEgress, leaving(reply(flow4, synAck)))

	must(t, f.gate.Clear())
	must(t, f.gate.Reincarnate())
	reopen()
	flows, err := f.gate.Flows()
	must(t, err)
	if f.self() == was || f.gate.Retired() || len(flows) > 0 || f.gate.Bucket(0).Kind != steering.Unknown || f.gate.Record(slot).Phase != steering.Free {
		t.Fatal("something is left of the last incarnation")
	}
	if f.gate.Leased() {
		t.Fatal("it has the last incarnation's lease")
	}
}

func TestOutsidersCannotForgeOrReflectSignals(t *testing.T) {
	g, front := detachedGate(t), detachedFront(t, layout.Buckets)
	lapse(g)
	datagram := func(from, to netip.Addr, s signal) []byte {
		header := []byte{0xc0, 0, TunnelPort >> 8, TunnelPort & 0xff, 0, 36, 0, 0}
		return arriving(ipPacket(from, to, layers.IPProtocolUDP, append(header, s.encode()...)))
	}
	for _, c := range []struct {
		kind     uint32
		from, to netip.Addr
		node     counting
		program  *ebpf.Program
		counter  string
	}{
		{kindStamp, gateAddr, frontAddr, front, front.objects.FrontIngress, "stamps_echoed"},
		{kindHeartbeat, frontAddr, gateAddr, g, g.objects.GateIngress, "heartbeats_answered"},
		{kindPing, peerAddr, frontAddr, front, front.objects.FrontIngress, "pings_answered"},
		{kindEcho, frontAddr, gateAddr, g, g.objects.GateIngress, "lease_renewed"},
		{kindPing, frontAddr, gateAddr, g, g.objects.GateIngress, "pings_answered"},
	} {
		genuine := signal{Kind: c.kind, Incarnation: g.Incarnation(), Time: 1 << 62}.signed(layout.HashKey, c.from)
		later, answer := genuine, genuine
		later.Time++
		answer.Kind = kindPong
		for _, forged := range [][]byte{
			datagram(c.from, c.to, genuine.signed([16]byte{}, c.from)),
			datagram(client4, c.to, genuine),
			datagram(c.from, c.to, later),
			datagram(c.from, c.to, answer.signed(layout.HashKey, c.from)),
		} {
			fate{verdict: drop, counter: "drop_bad_signal"}.check(t, c.node, c.program, forged)
		}
		_, _, err := run(c.program, datagram(c.from, c.to, genuine))
		must(t, err)
		if counters(t, c.node)[c.counter] != 1 {
			t.Errorf("the genuine signal did not count as %s", c.counter)
		}
	}
}

// TCP gives up after this many window probes, and sends one every half second
// if it is told that it cannot, however long it would otherwise have waited.
func TestAFrozenSocketOutlivesItsWindowProbes(t *testing.T) {
	f := newFleet(t)
	f.gateway.Sysctl("net.ipv4.tcp_retries2", "5")
	f.gate.SetRecord(slot, steering.Record{Phase: steering.Aborted})
	routeAll(f.gate, inHandoff)
	const size = 16 << 20
	f.gateway.serve(flow4.Service, func(c net.Conn) { _, _ = c.Write(make([]byte, size)) }) // the client checks the outcome
	c := f.client.dial(flow4)
	await(t, "a full window", func() bool { return strings.Contains(f.gateway.Run("ss", "-tonH"), "persist") })

	f.gate.SetPhase(slot, steering.Frozen)
	time.Sleep(5 * time.Second)
	f.gate.SetPhase(slot, steering.Aborted)
	_, err := io.CopyN(io.Discard, c, size)
	must(t, err)
}

// TCP sends the data itself as its probe, since the window is open.
func TestAFrozenSocketOutlivesItsUnsentData(t *testing.T) {
	f := newFleet(t)
	f.gateway.Sysctl("net.ipv4.tcp_retries2", "6")
	f.gate.SetRecord(slot, steering.Record{Phase: steering.Aborted})
	routeAll(f.gate, inHandoff)
	accepted := make(chan struct{})
	f.gateway.serve(flow4.Service, func(c net.Conn) {
		f.gate.SetPhase(slot, steering.Frozen)
		_, _ = c.Write([]byte{1}) // the client checks the outcome
		close(accepted)
		_, _ = c.Read(make([]byte, 1))
	})
	c := f.client.dial(flow4)
	<-accepted

	time.Sleep(4500 * time.Millisecond)
	f.gate.SetPhase(slot, steering.Aborted)
	_, err := io.CopyN(io.Discard, c, 1)
	must(t, err)
}
