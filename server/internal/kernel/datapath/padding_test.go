package datapath

import (
	"bytes"
	"testing"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// padded adds what a card adds to a short frame. Some switches add a trailer to any.
func padded(frame []byte) []byte { return append(bytes.Clone(frame), make([]byte, 6)...) }

func TestAFrontTunnelsAPacketWithoutItsPadding(t *testing.T) {
	f := detachedFront(t, layout.Buckets)
	eachFamily(t, func(t *testing.T, flow steering.Flow) {
		f.Steer(layout.Bucket(flow), gateAddr, 2)
		for _, size := range []int{0, 1500 - len(reply(flow, ack))} {
			frame := arriving(segment(flow.Client, flow.Service, ack, make([]byte, size)))
			_, want, err := run(f.objects.FrontIngress, frame)
			must(t, err)
			fate{redirect, "steered_to_owner", want}.check(t, f, f.objects.FrontIngress, padded(frame))
		}
	})
}

func TestPaddingIsNeitherDataNorTraffic(t *testing.T) {
	g := detachedGate(t)
	eachFamily(t, func(t *testing.T, flow steering.Flow) {
		handoffIn(steering.Frozen).apply(t, g, flow)
		fate{verdict: redirect, counter: "fenced"}.check(t, g, g.objects.GateEgress, padded(leaving(reply(flow, ack))))

		setting{bucket: local}.apply(t, g, flow)
		_, _, err := run(g.objects.GateIngress, arriving(fromFront.around(padded(request(flow)))))
		must(t, err)
		used, err := g.Traffic()
		must(t, err)
		if got, want := used[layout.Bucket(flow)].Bytes, len(arriving(request(flow))); got != uint64(want) {
			t.Errorf("%d bytes were metered, for a packet of %d", got, want)
		}
	})
}

func TestPaddingHidesNoForgedTunnel(t *testing.T) {
	g := detachedGate(t)
	forged := tunnel{from: gateAddr, to: peerAddr}.around(request(flow4))
	fate{verdict: drop, counter: "drop_forged"}.check(t, g, g.objects.GateEgress, padded(leaving(forged)))
}
