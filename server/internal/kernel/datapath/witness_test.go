package datapath

import (
	"encoding/binary"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/gopacket/gopacket/layers"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// succeed gives the first gateway's buckets to the second, which copies to it.
func (f *fleet) succeed(t *testing.T) {
	must(t, f.gate.SetMember(peerAddr, true))
	f.gate.AllowResets(0)
	routeAll(f.peer, steering.Route{Kind: steering.Local, Epoch: 2, Quiet: true, Peer: gateAddr})
	f.steerAll(peerAddr, 2)
}

func (f *fleet) seenServing(t *testing.T) bool {
	holders, err := f.peer.ActiveHolders()
	must(t, err)
	return slices.Contains(holders, gateAddr)
}

func TestASuccessorSeesThatTheOldOwnerServesAnIdleClient(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	c, _ := f.connectSilently(t)
	f.succeed(t)
	before := counters(t, f.gate)["sent"]
	must(t, c.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second, Count: 100}))
	await(t, "answers to keepalives", func() bool { return counters(t, f.gate)["sent"] >= before+5 })
	await(t, "the successor to notice", func() bool { return f.seenServing(t) })
}

func TestAClientIsAWitnessAgainAndAgainAndLosesNothingByIt(t *testing.T) {
	t.Parallel()
	eachFamily(t, func(t *testing.T, flow steering.Flow) {
		f := newFleet(t)
		f.gateway.serveEcho(flow.Service)
		c := f.client.dial(flow)
		echo(t, c, 1, func() {})
		f.succeed(t)
		pinger := f.frontHost.openPinger(layout)
		for range 2 {
			await(t, "the successor to notice", func() bool {
				pinger.HeartbeatToSilent(gateAddr, true, 0)
				echo(t, c, 100_000, func() {})
				return f.seenServing(t)
			})
		}
	})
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
