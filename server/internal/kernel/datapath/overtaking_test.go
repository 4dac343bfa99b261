package datapath

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/gopacket/gopacket/layers"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// fillLink has all that the gateway sends wait in its link's queue. overtaken then gives its buckets away, queues
// a handoff's message, and lets the queue go. It reports whether the message left before the first segment of a kind.
func (f *fleet) fillLink(t *testing.T) (overtaken func(kind func(*layers.TCP) bool) bool) {
	const discard, agent = 9, 7400
	send := func(port uint16, size int) {
		f.gateway.sendRaw(segment(netip.AddrPortFrom(gateAddr, 40000), netip.AddrPortFrom(client4, port), layers.TCP{RST: true}, make([]byte, size)))
	}
	arrivals := f.client.watchSegments()
	arrived := func(what string, is func(*layers.TCP) bool) int {
		await(t, what, func() bool { return slices.ContainsFunc(arrivals(), is) })
		return slices.IndexFunc(arrivals(), is)
	}
	send(discard, 0)
	arrived("the router's address to be known", func(*layers.TCP) bool { return true })
	rate := func(verb, rate string) {
		f.gateway.Run("tc", "qdisc", verb, "dev", "eth0", "root", "handle", "1:", "tbf", "rate", rate, "burst", "1600", "limit", "100000")
	}
	rate("add", "80bit")
	f.gateway.Run("tc", "qdisc", "add", "dev", "eth0", "parent", "1:1", "pfifo_fast")
	send(discard, 1400)
	send(discard, 1400) // this one waits for two minutes

	return func(kind func(*layers.TCP) bool) bool {
		routeAll(f.gate, steering.Route{Kind: steering.Forward, Epoch: 2, Peer: peerAddr})
		send(agent, 0)
		rate("change", "1mbit")
		send(discard, 0) // wakes the queue
		return arrived("the segment", kind) > arrived("the message", func(s *layers.TCP) bool { return s.DstPort == agent })
	}
}

func TestNoChallengeLeavesAFullLinkAfterAHandoffsMessage(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	client, _ := f.connectSilently(t)
	f.succeed(t)
	beat, overtaken := f.unansweredHeartbeat(), f.fillLink(t)

	_, err := client.Write([]byte("hello")) // which it repeats, since no ACK gets out
	must(t, err)
	await(t, "a challenge to pass the gate", func() bool { beat(); return counters(t, f.gate)["challenges_sent"] > 1 })
	if overtaken(func(s *layers.TCP) bool { return len(s.Payload) == 1 }) {
		t.Error("a challenge left after the message that lets another gateway send")
	}
}
