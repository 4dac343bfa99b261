package datapath

import (
	"io"
	"testing"

	"github.com/gopacket/gopacket/layers"

	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/kernel/repair"
)

func (h *host) hearing(g *Gate) (count uint32) {
	h.Do(func() error { count = g.Hearing(flow4); return nil })
	return count
}

// sendKeepalive does what the agent does.
func (h *host) sendKeepalive(g *Gate) {
	h.Do(func() error {
		kernel, err := repair.Open()
		if err != nil {
			return err
		}
		defer kernel.Close()
		g.PlanKeepalive(flow4)
		return kernel.RepeatSYN(flow4.Service, flow4.Client, 0)
	})
}

func TestAnIdleClientAnswersItsOwnSocketsKeepalive(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	f.gateway.cutBatches()
	f.client.Run("ethtool", "-K", "eth0", "rx", "off") // so that it reads checksums
	client, server := f.connectSilently(t)
	routeAll(f.gate, steering.Route{Kind: steering.Local, Epoch: 1, Quiet: true, Peer: peerAddr})
	before := f.gateway.hearing(f.gate)

	f.client.sendRaw(segment(flow4.Client, flow4.Service, layers.TCP{ACK: true, Seq: 1, Ack: 1}, nil))
	await(t, "another connection's segment to be copied", func() bool { return counters(t, f.gate)["copied"] == 1 })
	if now := f.gateway.hearing(f.gate); now == 0 || now != before {
		t.Fatalf("its hearing went from %d to %d", before, now)
	}
	await(t, "an answer", func() bool { f.gateway.sendKeepalive(f.gate); return f.gateway.hearing(f.gate) != before })

	_, err := client.Write([]byte("x"))
	must(t, err)
	_, err = server.Read(make([]byte, 1))
	must(t, err)
	if copied := counters(t, f.gate)["copied"]; copied != 1 {
		t.Errorf("%d were copied, though the rest fitted", copied)
	}
}

// Their copies would pass for signs of the holder, and put its death off.
func TestACKsThatComeBeforeTCPHasCountedWhatItSentAreNotCopied(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	client, server := f.connectSilently(t)
	routeAll(f.gate, steering.Route{Kind: steering.Local, Epoch: 1, Quiet: true, Peer: peerAddr})
	message := make([]byte, 4000) // enough to be acknowledged at once
	for range 200 {
		_, err := server.Write(message)
		must(t, err)
		_, err = io.ReadFull(client, message)
		must(t, err)
	}
	if copied := counters(t, f.gate)["copied"]; copied != 0 {
		t.Errorf("%d of its own client's segments were copied", copied)
	}
}
