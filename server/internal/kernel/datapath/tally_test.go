package datapath

import (
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"github.com/gopacket/gopacket/layers"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// Only a successor's word keeps a gateway alive that can send nothing to the fleet.
func TestASuccessorSeesThatTheOldOwnerServesAnIdleClientWithoutSACK(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	f.client.Sysctl("net.ipv4.tcp_sack", "0")
	c, _ := f.connectSilently(t)
	f.succeed(t)
	before, beat := counters(t, f.gate)["sent"], f.unansweredHeartbeat()
	must(t, c.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second, Count: 100}))
	await(t, "answers to keepalives", func() bool { beat(); return counters(t, f.gate)["sent"] >= before+5 })
	if f.sign(t) == 0 {
		t.Errorf("the old owner answers its client, and the successor has not noticed")
	}
}

// No agent has nominated it, and it has nothing but its ACKs to answer with.
func TestASilentClientWithoutSACKOrTimestampsIsAWitness(t *testing.T) {
	t.Parallel()
	eachFamily(t, func(t *testing.T, flow steering.Flow) {
		t.Parallel()
		f := newFleet(t)
		f.client.Sysctl("net.ipv4.tcp_sack", "0")
		f.client.Sysctl("net.ipv4.tcp_timestamps", "0")
		client, server := f.connect(t, flow)
		must(t, errors.Join(client.(*net.TCPConn).SetKeepAlive(false), server.(*net.TCPConn).SetKeepAlive(false)))
		f.succeed(t)
		beat := f.unansweredHeartbeat()
		for range 2 {
			f.awaitProof(t, func() { beat(); time.Sleep(10 * time.Millisecond) })
		}
		must(t, errors.Join(client.SetDeadline(time.Now().Add(time.Minute)), server.SetDeadline(time.Now().Add(time.Minute))))
		transfer(t, server, client, 100_000)
		transfer(t, client, server, 100_000)
	})
}

func TestABusyClientWithoutSACKIsAWitnessAndLosesNothingByIt(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	f.client.Sysctl("net.ipv4.tcp_sack", "0")
	f.gateway.serveEcho(flow4.Service)
	c := f.client.dial(flow4)
	echo(t, c, 1, func() {})
	f.succeed(t)
	beat := f.unansweredHeartbeat()
	f.awaitProof(t, func() {
		must(t, c.SetDeadline(time.Now().Add(time.Minute)))
		beat()
		echo(t, c, 10_000, func() { time.Sleep(20 * time.Millisecond) })
	})
}

// Loss makes it repeat its ACKs, as the answers to a tally do. Yet it must be given challenges, which loss does not spoil.
func TestAClientWithSACKIsAWitnessOnAPathThatLosesPackets(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	client, server := f.connect(t, flow4)
	for i := range f.gate.sackless {
		f.gate.sackless[i].Store(0) // as later handshakes do
	}
	f.client.Run("nft", "add table inet lossy; add chain inet lossy in { type filter hook prerouting priority 0; };"+
		"add rule inet lossy in tcp sport 7000 meta length > 200 numgen inc mod 10 0 drop")
	f.succeed(t)
	beat := f.unansweredHeartbeat()
	for range 3 {
		f.awaitProof(t, func() {
			must(t, errors.Join(client.SetDeadline(time.Now().Add(time.Minute)), server.SetDeadline(time.Now().Add(time.Minute))))
			beat()
			for range 20 {
				_, err := server.Write(make([]byte, 500))
				must(t, err)
			}
			_, err := io.CopyN(io.Discard, client, 20*500)
			must(t, err)
			time.Sleep(20 * time.Millisecond)
		})
	}
}

// As a slow reader does, to open its window.
func TestAClientWithSACKIsAWitnessThoughItKeepsRepeatingItsACKs(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	client, server := f.connect(t, flow4)
	heard := f.client.watchSegments()
	transfer(t, server, client, 1)
	await(t, "that byte", func() bool { return len(heard()) > 0 })
	last := heard()[len(heard())-1]
	again := layers.TCP{ACK: true, Seq: last.Ack, Ack: last.Seq + uint32(len(last.Payload)), Window: 1000}
	f.succeed(t)
	beat := f.unansweredHeartbeat()
	for range 2 {
		f.awaitProof(t, func() {
			for range 3 {
				f.client.sendRaw(segment(flow4.Client, flow4.Service, again, nil))
			}
			beat()
			time.Sleep(20 * time.Millisecond)
		})
	}
}

// A burst is judged when the next begins. Otherwise each client could keep one, and spend it long after its gateway had died.
func TestAnOldTallyIsNoProof(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	f.client.Sysctl("net.ipv4.tcp_sack", "0")
	c, _ := f.connectSilently(t)
	f.succeed(t)
	beat := f.unansweredHeartbeat()
	f.awaitProof(t, func() { beat(); time.Sleep(10 * time.Millisecond) })
	f.gate.Retire()
	time.Sleep(6 * time.Second)
	f.seenServing(t) // which forgets any earlier proof
	before := counters(t, f.peer)["copied"]
	must(t, c.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second, Count: 100}))
	await(t, "a keepalive", func() bool { return counters(t, f.peer)["copied"] > before })
	if f.seenServing(t) {
		t.Error("the successor believed it")
	}
}

// awaitProof is patient, since a tally takes ten rounds, and a busy machine spoils some.
func (f *fleet) awaitProof(t *testing.T, meanwhile func()) {
	t.Helper()
	for end := time.Now().Add(time.Minute); !f.seenServing(t); meanwhile() {
		if time.Now().After(end) {
			t.Fatal("the successor has no proof")
		}
	}
}

// Each of its tuples keeps to one guess, for more rounds than a proof takes.
func TestNoClientCanGuessTheTalliesOfAGatewayThatSendsNothing(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	f.connectSilently(t)
	f.succeed(t)
	f.gate.Retire()
	for range 16 {
		flow := flow4
		for guess := 4; guess <= 25; guess, flow = guess+3, neighbourOf(flow) {
			for range guess {
				f.client.sendRaw(segment(flow.Client, flow.Service, layers.TCP{ACK: true, Ack: 1}, nil))
			}
		}
		time.Sleep(250 * time.Millisecond)
	}
	if n := counters(t, f.peer)["copied"]; n < 1000 {
		t.Errorf("the successor saw only %d of them", n)
	}
	if f.seenServing(t) {
		t.Error("the successor believed it")
	}
}

// A modem may thin repeated ACKs, and a bad path loses some.
func TestAClientWithoutSACKIsAWitnessThoughHalfOfItsACKsAreLost(t *testing.T) {
	t.Parallel()
	bug := testkit.KnownBug(t, "K14")
	f := newFleet(t)
	f.client.Sysctl("net.ipv4.tcp_sack", "0")
	f.connectSilently(t)
	f.client.Run("nft", "add table inet lossy; add chain inet lossy out { type filter hook postrouting priority 0; };"+
		"add rule inet lossy out tcp dport 7000 numgen inc mod 2 0 drop")
	f.succeed(t)
	beat := f.unansweredHeartbeat()
	for end := time.Now().Add(10 * time.Second); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		beat()
	}
	if !f.seenServing(t) {
		bug.Errorf("the old owner answers its client, and the successor has no proof")
	}
}

// Its handshake agrees on SACK, but it answers a challenge with a plain ACK.
func TestAClientWithSACKThatReportsNoDuplicatesIsAWitness(t *testing.T) {
	t.Parallel()
	for name, size := range map[string]int{"idle": 0, "busy": 10_000} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFleet(t)
			f.client.Sysctl("net.ipv4.tcp_dsack", "0")
			f.gateway.serveEcho(flow4.Service)
			c := f.client.dial(flow4)
			echo(t, c, 1, func() {})
			f.succeed(t)
			beat := f.unansweredHeartbeat()
			f.awaitProof(t, func() {
				must(t, c.SetDeadline(time.Now().Add(time.Minute)))
				beat()
				echo(t, c, size, func() { time.Sleep(20 * time.Millisecond) })
			})
		})
	}
}

// Its tally takes longer than the shortest grace period. So the first answer must count, which one heartbeat brings about.
func TestAClientThatReportsNoDuplicatesIsAWitnessWithinTheShortestGracePeriod(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	f.client.Sysctl("net.ipv4.tcp_dsack", "0")
	f.connectSilently(t)
	must(t, f.gate.Nominate([]steering.Flow{flow4}))
	f.succeed(t)
	beat := f.unansweredHeartbeat()
	await(t, "the first challenge", func() bool { beat(); return counters(t, f.gate)["challenges_sent"] > 0 })
	await(t, "a sign that counts for any gateway", func() bool { return f.sign(t) >= failover.Answered })
}

func TestAClientThatOnlyOpensItsWindowIsNoSignOfLife(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	f.succeed(t)
	f.gate.Retire()
	const updates = 20
	for window := range uint16(updates) {
		f.client.sendRaw(segment(flow4.Client, flow4.Service, layers.TCP{ACK: true, Ack: 1, Window: 100 + window}, nil))
	}
	await(t, "their copies", func() bool { return counters(t, f.peer)["copied"] >= updates })
	if sign := f.sign(t); sign != 0 {
		t.Errorf("the successor saw sign %d", sign)
	}
}
