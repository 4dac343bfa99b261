package datapath

import (
	"math"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/gopacket/gopacket/layers"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// answerTwice is awaitLatecomer, and then has the owner answer a repeat of the SYN with the same cookie.
func answerTwice(t *testing.T) (*fleet, net.Conn, func() []steering.Flow) {
	for range 5 { // the kernel's minute may end between the two
		f, late, noted := awaitLatecomer(t, flow4)
		o, _ := f.gate.Opening(flow4)
		f.client.Run("nft", "table inet deaf { chain in { type filter hook input priority 0; meta l4proto tcp drop; }; }")
		f.peerHost.Sysctl("net.ipv4.tcp_syncookies", "2")
		f.client.sendRaw(segment(flow4.Client, flow4.Service, layers.TCP{SYN: true, Seq: o.Ack - 1, Options: []layers.TCPOption{mss1460}}, nil))
		await(t, "the owner's SYN-ACK", func() bool { return counters(t, f.peer)["sent"] > 0 })
		if again, _ := f.peer.Opening(flow4); again.Seq == o.Seq {
			return f, late, noted
		}
	}
	t.Fatal("the two gateways never sent the same cookie")
	return nil, nil, nil
}

// The owner answered a repeat of the SYN with the same cookie, and fails before the client has heard from it.
func TestASourceDoesNotTakeAFirstSegmentThatAFailedOwnerTook(t *testing.T) {
	t.Parallel()
	f, late, noted := answerTwice(t)
	taken := false
	sourceTook := func() bool { taken = taken || slices.Contains(noted(), flow4); return taken }
	_, err := late.Write([]byte("pay"))
	must(t, err)
	await(t, "the owner to answer it", func() bool { return counters(t, f.peer)["sent"] > 1 })

	// From here on it plays the successor. The epoch comes first, or a repeat could be refused at the old one.
	routeAll(f.peer, steering.Route{Kind: steering.Local, Epoch: 3, Quiet: true, Peer: gateAddr})
	routeAll(f.gate, steering.Route{Kind: steering.Forward, Epoch: 3, Peer: peerAddr})
	f.peerHost.Sysctl("net.ipv4.tcp_syncookies", "0")
	f.peerHost.Run("ss", "--kill", "--tcp", "dst", flow4.Client.String())
	dropped := counters(t, f.gate)["drop_copy"]
	await(t, "two repeats", func() bool { return counters(t, f.gate)["drop_copy"] >= dropped+2 || sourceTook() })
	if sourceTook() {
		t.Error("two servers have read its request")
	}
}

func TestNoNumberOfOthersGivesAKernelBackAHandshakeThatHasLeft(t *testing.T) {
	t.Parallel()
	f, late, noted := awaitLatecomer(t, flow4)
	g, now := f.gate, time.Hour
	o, _ := g.Opening(flow4)
	empty := g.RoomForOpenings(now)
	must(t, g.KeepOpening(o))
	must(t, g.ForgetOpening(o.Key(), now))

	others := make([]flowTrieKey, g.objects.MovedOpenings.MaxEntries()-1)
	for i := range others {
		others[i] = *keyOf(openingKey(steering.OpeningKey{Flow: flow6, Seq: uint32(i)}))
	}
	_, err := g.objects.MovedOpenings.BatchUpdate(others, slices.Repeat([]movedOpening{{Forgotten: now}}, len(others)), nil)
	must(t, err)
	kept, err := g.KeptOpenings()
	if room := g.RoomForOpenings(now + 2*time.Minute); err != nil || len(kept) > 0 || room > 0 || empty <= 0 {
		t.Errorf("a new agent finds %d, and room for %d of %d: %v", len(kept), room, empty, err)
	}

	_, err = late.Write([]byte{1})
	must(t, err)
	await(t, "its answer, and a repeat", func() bool { return counters(t, f.peer)["copied"] >= 2 })
	if len(noted()) > 0 || f.gateway.statistic("TcpExtSyncookiesRecv") > 0 {
		t.Error("its cookie was taken")
	}
}

// The bucket has come back by failover, while the gateway that has the handshake may still finish it.
func TestAHandshakeThatHasLeftCannotLeaveAgainThoughItsCookieIsSentAgain(t *testing.T) {
	g := detachedGate(t)
	eachFamily(t, func(t *testing.T, flow steering.Flow) {
		setting{bucket: local}.apply(t, g, flow)
		greet := func(cookie uint32) (steering.Opening, bool) {
			_, _, err := run(g.objects.GateIngress, arriving(fromFront.around(segment(flow.Client, flow.Service, layers.TCP{SYN: true, Seq: 7}, nil))))
			must(t, err)
			_, _, err = run(g.objects.GateEgress, leaving(reply(flow, layers.TCP{SYN: true, ACK: true, Seq: cookie, Ack: 8})))
			must(t, err)
			return g.Opening(flow)
		}
		o, known := greet(1000)
		if !known {
			t.Fatal("the gate noted no handshake")
		}
		must(t, g.KeepOpening(o))
		must(t, g.ForgetOpening(o.Key(), time.Hour))
		if _, known := greet(1000); known {
			t.Error("it could move to a second gateway")
		}
		if _, known := greet(2000); !known {
			t.Error("a handshake with another cookie cannot move")
		}
	})
}

func TestAForgottenHandshakeTakesRoomUntilItsCookieHasExpired(t *testing.T) {
	g, now := detachedGate(t), time.Hour
	empty := g.RoomForOpenings(now)
	gone, back := steering.Opening{Flow: flow4}, steering.Opening{Flow: flow6}
	for _, o := range []steering.Opening{gone, back} {
		must(t, g.KeepOpening(o))
		must(t, g.ForgetOpening(o.Key(), now))
	}
	must(t, g.KeepOpening(back))
	if early, late := g.RoomForOpenings(now+2*time.Minute), g.RoomForOpenings(now+cookieLife); early != empty-2 || late != empty-1 {
		t.Errorf("of %d there is room for %d, and then %d", empty, early, late)
	}
	if kept, err := g.KeptOpenings(); err != nil || !slices.Equal(kept, []steering.Opening{back}) {
		t.Errorf("it keeps %v: %v", kept, err)
	}
}

func TestOnlyAMovedHandshakesOwnAnswerIsReported(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	f.gateway.serveEcho(flow4.Service)
	o := steering.Opening{Flow: flow4, Terms: steering.Terms{Seq: 1000, Ack: 2000}}
	must(t, f.gate.KeepOpening(o))
	for _, forged := range []layers.TCP{{ACK: true, Ack: 999}, {ACK: true, Ack: 1001}, {Ack: 1000}, {ACK: true, RST: true, Ack: 1000}, {ACK: true, SYN: true, Ack: 1000}} {
		f.client.sendRaw(segment(flow4.Client, flow4.Service, forged, nil))
	}
	answer := layers.TCP{ACK: true, Seq: o.Ack, Ack: o.Seq}
	f.client.sendRaw(segment(neighbourOf(flow4).Client, flow4.Service, answer, nil))
	f.client.sendRaw(segment(flow4.Client, flow4.Service, answer, nil))
	var got []steering.OpeningKey
	await(t, "a report", func() bool { got = f.gate.Acknowledged(); return len(got) > 0 })
	if !slices.Equal(got, []steering.OpeningKey{o.Key()}) {
		t.Errorf("it reports %v", got)
	}
}

func TestItsClientsResetEndsAMovedHandshake(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	f.gateway.serveEcho(flow4.Service)
	terms := steering.Terms{Seq: 1000, Ack: 2000}
	reset, other := steering.Opening{Flow: flow4, Terms: terms}, steering.Opening{Flow: neighbourOf(flow4), Terms: terms}
	must(t, f.gate.KeepOpening(reset))
	must(t, f.gate.KeepOpening(other))
	f.client.sendRaw(segment(flow4.Client, flow4.Service, layers.TCP{RST: true, Seq: terms.Ack}, nil))
	var got []steering.OpeningKey
	for range 3 { // two flows' segments may pass each other
		for _, o := range []steering.Opening{reset, other} {
			f.client.sendRaw(segment(o.Flow.Client, o.Flow.Service, layers.TCP{ACK: true, Seq: o.Ack, Ack: o.Seq}, nil))
		}
		from := len(got)
		await(t, "the other's answer", func() bool {
			got = append(got, f.gate.Acknowledged()...)
			return slices.Contains(got[from:], other.Key())
		})
	}
	if slices.Contains(got, reset.Key()) {
		t.Error("it can still be finished")
	}
}

func TestAMovedHandshakeEndsOnItsClientsReset(t *testing.T) {
	g := detachedGate(t)
	eachFamily(t, func(t *testing.T, flow steering.Flow) {
		setting{bucket: local}.apply(t, g, flow)
		o := steering.Opening{Flow: flow, Terms: steering.Terms{Seq: 1000, Ack: 2000}}
		must(t, g.KeepOpening(o))
		reset := func(seq uint32) []steering.OpeningKey {
			_, _, err := run(g.objects.GateIngress, arriving(fromFront.around(segment(flow.Client, flow.Service, layers.TCP{RST: true, Seq: seq}, nil))))
			must(t, err)
			return g.ResetOpenings()
		}
		if ended := slices.Concat(reset(o.Ack-1), reset(o.Ack+1), reset(o.Seq)); len(ended) > 0 {
			t.Error("a guess has ended it")
		}
		if ended := reset(o.Ack); !slices.Equal(ended, []steering.OpeningKey{o.Key()}) {
			t.Errorf("the agent is told of %v", ended)
		}
		if kept, err := g.KeptOpenings(); err != nil || len(kept) > 0 {
			t.Errorf("a new agent finds %v: %v", kept, err)
		}
	})
}

func TestNoLatecomerIsAwaitedIfTheTuplesThatAreTakenDoNotFit(t *testing.T) {
	g := detachedGate(t)
	taken := make([]steering.Flow, g.objects.Taken.MaxEntries()+1)
	for i := range taken {
		taken[i] = steering.Flow{Client: netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, 0, byte(i >> 16)}), uint16(i)), Service: flow4.Service}
	}
	must(t, g.AwaitLatecomers(0, 2, math.MaxInt64, taken))
	var wait latecomerWait
	if must(t, g.objects.Awaited.Lookup(keyOf(uint32(0)), &wait)); wait.Until != 0 {
		t.Error("the last one's cookie could be taken again")
	}
}
