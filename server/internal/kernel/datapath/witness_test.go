package datapath

import (
	"encoding/binary"
	"errors"
	"net"
	"reflect"
	"testing"
	"time"

	"github.com/gopacket/gopacket/layers"

	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// succeed gives the first gateway's buckets to the second, which copies to it.
func (f *fleet) succeed(t *testing.T) {
	must(t, f.gate.SetMember(peerAddr, true))
	f.gate.AllowResets(0)
	routeAll(f.peer, steering.Route{Kind: steering.Local, Epoch: 2, Quiet: true, Peer: gateAddr})
	f.steerAll(peerAddr, 2)
}

func (f *fleet) unansweredHeartbeat() func() {
	pinger := f.frontHost.openPinger(layout)
	return func() { pinger.HeartbeatToSilent(gateAddr, true, 0) }
}

func (f *fleet) sign(t *testing.T) failover.Sign {
	signs, err := f.peer.Signs()
	must(t, err)
	return signs[gateAddr]
}

func (f *fleet) seenServing(t *testing.T) bool { return f.sign(t) == failover.Proof }

func TestASuccessorSeesThatTheOldOwnerServesAnIdleClient(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	c, _ := f.connectSilently(t)
	f.succeed(t)
	before, beat := counters(t, f.gate)["sent"], f.unansweredHeartbeat()
	must(t, c.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second, Count: 100}))
	await(t, "answers to keepalives", func() bool { beat(); return counters(t, f.gate)["sent"] >= before+5 })
	if !f.seenServing(t) {
		t.Error("the old owner answers its client, and the successor has not noticed")
	}
}

func TestASuccessorSeesThatTheOldOwnerServesAClientWithoutSACKBesideASilentOne(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	f.gateway.serveEcho(flow4.Service)
	f.client.Sysctl("net.ipv4.tcp_sack", "0")
	c := f.client.dial(flow4)
	echo(t, c, 1, func() {})
	f.client.Sysctl("net.ipv4.tcp_sack", "1")
	must(t, f.client.dial(neighbourOf(flow4)).SetKeepAlive(false)) // it has SACK, so only a proof will do
	must(t, f.gate.Nominate([]steering.Flow{neighbourOf(flow4)}))
	f.succeed(t)
	beat := f.unansweredHeartbeat()
	for range 10 { // within the 10 s for which a successor's word lasts
		beat()
		echo(t, c, 1, func() { time.Sleep(250 * time.Millisecond) })
	}
	if !f.seenServing(t) {
		t.Error("the old owner answers its client, and the successor has not noticed")
	}
}

func TestAGateThatNoFrontHearsWakesASilentClient(t *testing.T) {
	t.Parallel()
	eachFamily(t, func(t *testing.T, flow steering.Flow) {
		t.Parallel()
		f := newFleet(t)
		client, server := f.connect(t, flow)
		must(t, errors.Join(client.(*net.TCPConn).SetKeepAlive(false), server.(*net.TCPConn).SetKeepAlive(false)))
		transfer(t, server, client, 1)
		awaitACK(t, server)
		must(t, f.gate.Nominate([]steering.Flow{neighbourOf(flow), flow})) // the first has gone
		f.succeed(t)
		beat := f.unansweredHeartbeat()
		for range 2 {
			await(t, "the successor to notice", func() bool { beat(); return f.seenServing(t) })
		}
		transfer(t, server, client, 100_000)
		transfer(t, client, server, 100_000)
	})
}

func TestAGateThatSomeFrontHearsWakesNobody(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	f.connectSilently(t)
	must(t, f.gate.Nominate([]steering.Flow{flow4}))
	pinger := f.frontHost.openPinger(layout)
	await(t, "the heartbeats", func() bool {
		pinger.Heartbeat(gateAddr, true, 0)
		pinger.HeartbeatToSilent(gateAddr, true, 0)
		return counters(t, f.gate)["heartbeats_answered"] >= 100
	})
	if n := counters(t, f.gate)["challenges_sent"]; n > 0 {
		t.Errorf("it sent %d challenges", n)
	}
}

// Its handshake was on another gateway, or a later flow has taken its place in the gate's notes.
func TestAConnectionOfWhichTheGateKnowsNothingIsNoWitness(t *testing.T) {
	g := detachedGate(t)
	if !g.LacksSACK(flow4) {
		t.Error("it took a stranger for a witness")
	}
	if g.NoteSACK(flow4); g.LacksSACK(flow4) {
		t.Error("it forgot a witness")
	}
}

func TestAClientIsAWitnessAgainAndAgainAndLosesNothingByIt(t *testing.T) {
	t.Parallel()
	eachFamily(t, func(t *testing.T, flow steering.Flow) {
		f := newFleet(t)
		f.gateway.serveEcho(flow.Service)
		c := f.client.dial(flow)
		echo(t, c, 1, func() {})
		f.succeed(t)
		beat := f.unansweredHeartbeat()
		for range 2 {
			await(t, "the successor to notice", func() bool {
				beat()
				echo(t, c, 100_000, func() {})
				return f.seenServing(t)
			})
		}
	})
}

// Some stacks drop a segment with no timestamp, and a capture would take a wrong one for a clock or a window that fell.
func TestAChallengeHasTheHeaderOfItsConnection(t *testing.T) {
	t.Parallel()
	for _, timestamps := range []string{"1", "0"} {
		eachFamily(t, func(t *testing.T, flow steering.Flow) {
			t.Parallel()
			f := newFleet(t)
			f.client.Sysctl("net.ipv4.tcp_timestamps", timestamps)
			client, server := f.connect(t, flow)
			heard := f.client.watchSegments()
			transfer(t, server, client, 1)
			f.succeed(t)
			beat := f.unansweredHeartbeat()
			await(t, "the successor to notice", func() bool {
				beat()
				transfer(t, server, client, 2) // so the client sends only bare ACKs
				heard()
				return f.seenServing(t)
			})
			segments, challenges := heard(), 0
			for i, s := range segments[1 : len(segments)-1] {
				if len(s.Payload) != 1 {
					continue
				}
				challenges++
				next := segments[i+2]
				if s.Ack != next.Ack || s.Window != next.Window || !reflect.DeepEqual(s.Options, next.Options) {
					t.Errorf("a challenge %+v came before %+v", s, next)
				}
			}
			if challenges == 0 {
				t.Error("saw no challenge")
			}
		})
	}
}

func TestAnAnswerToTheServersKeepaliveDrawsAChallenge(t *testing.T) {
	t.Parallel()
	eachFamily(t, func(t *testing.T, flow steering.Flow) {
		t.Parallel()
		f := newFleet(t)
		client, server := f.connect(t, flow)
		must(t, client.(*net.TCPConn).SetKeepAlive(false))
		transfer(t, server, client, 1)
		awaitACK(t, server)
		f.succeed(t)
		beat := f.unansweredHeartbeat()
		// By the next one, the nonce would be too old.
		must(t, server.(*net.TCPConn).SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: 9 * time.Second, Interval: 9 * time.Second}))
		await(t, "the successor to notice", func() bool { beat(); return f.seenServing(t) })
	})
}

// As after a freeze, while the fronts have no daemons.
func TestAGatewayThatNoFrontCanDeclareDeadChallengesNobody(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	f.gateway.serveEcho(flow4.Service)
	c := f.client.dial(flow4)
	echo(t, c, 1, func() {})
	f.succeed(t)
	for range 10 {
		echo(t, c, 1, func() {})
	}
	if n := counters(t, f.gate)["challenges_sent"]; n > 0 {
		t.Errorf("it sent %d challenges", n)
	}
}

func TestAGatewayThatIsHeardChallengesNobody(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	f.gateway.serveEcho(flow4.Service)
	c := f.client.dial(flow4)
	echo(t, c, 1, func() {})
	f.awaitSteering()
	f.succeed(t)
	echo(t, c, 100_000, func() {})
	if n := counters(t, f.gate)["challenges_sent"]; n > 0 {
		t.Errorf("it sent %d challenges", n)
	}
}

// The stranger has a connection of its own, and tries every number that a challenge can end in.
func TestNoClientCanSpeakForAGatewayThatSendsNothing(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	f.connectSilently(t)
	f.succeed(t)
	f.gate.Retire()
	const endings = 1 << 12
	for seq := range uint32(endings) {
		block := binary.BigEndian.AppendUint64(nil, uint64(seq)<<32|uint64(seq+1))
		f.client.sendRaw(segment(flow4.Client, flow4.Service, layers.TCP{ACK: true, Ack: endings + seq, Options: []layers.TCPOption{
			{OptionType: layers.TCPOptionKindSACK, OptionData: block},
		}}, nil))
	}
	await(t, "the copies", func() bool { return counters(t, f.peer)["copied"] >= endings/2 })
	if f.seenServing(t) {
		t.Error("the successor believed it")
	}
}

func TestTheGateNotesWhichHandshakesAgreedOnNoSACK(t *testing.T) {
	t.Parallel()
	eachFamily(t, func(t *testing.T, flow steering.Flow) {
		f := newFleet(t)
		f.gateway.serveEcho(flow.Service)
		for _, timestamps := range []string{"0", "1"} {
			for _, sack := range []string{"0", "1"} {
				f.client.Sysctl("net.ipv4.tcp_timestamps", timestamps)
				f.client.Sysctl("net.ipv4.tcp_sack", sack)
				flow = neighbourOf(flow)
				if f.client.dial(flow); f.gate.LacksSACK(flow) != (sack == "0") {
					t.Errorf("it is wrong with tcp_timestamps=%s and tcp_sack=%s", timestamps, sack)
				}
			}
		}
	})
}
