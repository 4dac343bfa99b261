package datapath

import (
	"encoding/binary"
	"errors"
	"net/netip"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/steering"
)

func (f *fleet) loseAFrontAndTheStore(t *testing.T) {
	must(t, errors.Join(f.gate.SetMember(peerAddr, true), f.gate.AddFront(peerAddr, false)))
	f.gate.AllowResets(time.Duration(readClock(unix.CLOCK_MONOTONIC)) - failover.Lease + failover.ResetProof)
	lapse(f.gate)
}

// awaitEcho returns a function that sends one more heartbeat.
func (f *fleet) awaitEcho(t *testing.T) (beat func()) {
	pinger := f.frontHost.openPinger(layout)
	pinger.UseClockOf(f.front)
	beat = func() { pinger.Heartbeat(gateAddr, true, 0) }
	await(t, "an echo", func() bool { beat(); return counters(t, f.gate)["lease_renewed"] > 0 })
	return beat
}

func TestTheWordOfAFrontThatMayHaveBeenPassedOverIsNotEnough(t *testing.T) {
	t.Parallel()
	for name, assure := range map[string]func(*fleet){
		"it has the store": func(f *fleet) { f.front.SetReported(time.Now().Add(time.Hour)) },
		"the agent has it": func(f *fleet) {
			f.gate.AllowResets(time.Duration(readClock(unix.CLOCK_MONOTONIC)) + failover.ResetProof)
		},
		"the routers use it":   func(f *fleet) { f.client.sendRaw(request(flow4)) },
		"the other is drained": func(f *fleet) { must(t, f.gate.AddFront(peerAddr, true)) },
		"the other is removed": func(f *fleet) { must(t, f.gate.SetMember(peerAddr, false)) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t)
			f.loseAFrontAndTheStore(t)
			beat := f.awaitEcho(t)
			if f.gate.Leased() {
				t.Fatal("the gate has a lease")
			}
			await(t, "a lease", func() bool {
				assure(f)
				beat()
				return f.gate.Leased()
			})
		})
	}
}

func TestAPushGetsThroughWithNoStoreThoughAFrontIsOff(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	client, server := f.connectSilently(t)
	f.loseAFrontAndTheStore(t)
	await(t, "the handshake's lease to end", func() bool { return !f.gate.Leased() && !f.front.Sure() })
	_, err := server.Write([]byte{1})
	must(t, err)
	f.front.SetRouter(netip.MustParseAddr("10.0.2.1"), vip4)
	_, err = client.Read(make([]byte, 1))
	must(t, err)
}

func TestAGateLearnsOfAnOwnerThatJoinedWhileItsAgentWasAway(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	f.gateway.serveEcho(flow4.Service)
	c, beat := f.client.dial(flow4), f.heartbeat()
	await(t, "a heartbeat", func() bool { beat(); return counters(t, f.gate)["heartbeats_answered"] > 0 })
	must(t, f.gate.SetMember(peerAddr, false))
	routeAll(f.peer, steering.Route{Kind: steering.Forward, Epoch: 1, Peer: gateAddr})
	for b := range steering.Bucket(layout.Buckets) {
		f.front.Steer(b, peerAddr, 1)
	}

	await(t, "questions", func() bool { f.client.sendRaw(request(flow4)); return counters(t, f.front)["owners_asked"] > 1 })
	if counters(t, f.gate)["owners_heard"] > 0 {
		t.Error("a front without the store answered")
	}
	f.front.SetReported(time.Now().Add(time.Hour))
	echo(t, c, 1, func() {})
}

func TestAnOldAnswerAdmitsNobody(t *testing.T) {
	f := distantFront{t, detachedGate(t), 0}
	now, stranger := readClock(unix.CLOCK_BOOTTIME), uint64(binary.BigEndian.Uint32(client4.AsSlice()))
	for incarnation, asked := range map[uint64]int64{f.gate.Incarnation(): now - int64(failover.LeaseOver), f.gate.Incarnation() + 1: now} {
		f.signal(signal{Kind: kindWhoServes + 1, Incarnation: incarnation<<32 | stranger, Time: uint64(asked)}, 0)
	}
	if members, err := f.gate.Members(); err != nil || slices.Contains(members, client4) {
		t.Errorf("the members are %v, %v", members, err)
	}
}

func TestAFrontThatHasYieldedTakesNoNewClientUntilItIsSure(t *testing.T) {
	front := detachedFront(t, layout.Buckets)
	frame := arriving(request(flow4))
	frame[14+20+13] = 0x02 // only SYN
	must(t, front.Yield(time.Hour))
	fate{verdict: drop, counter: "drop_yielded"}.check(t, front, front.objects.FrontIngress, frame)
	front.SetReported(time.Now().Add(time.Hour))
	if verdict, _, err := run(front.objects.FrontIngress, frame); err != nil || verdict != redirect {
		t.Errorf("once it is sure, the verdict is %v, %v", verdict, err)
	}
}
