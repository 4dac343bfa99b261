package main

import (
	"net/netip"
	"testing"

	"github.com/tidewater/relay/server/lab/judge/capture"
)

func TestALegThatWasSeenFromItsSYNIsJudgedByWhatItAcknowledged(t *testing.T) {
	const high = 3 << 30
	leg := capture.Flow{Server: netip.MustParseAddrPort("10.76.9.1:2000"), Client: netip.MustParseAddrPort("10.244.4.2:1883")}
	for ack, sound := range map[uint32]bool{high: true, high - 1: false} {
		trace := capture.Trace{Gateways: []string{"a", "b"}, Flows: map[capture.Flow][]capture.Segment{leg: {
			{Time: 1, Seq: 9, Flags: capture.SYN},
			{Time: 2, Seq: 10, Ack: high, Flags: capture.ACK},
			{Time: 3, Seq: 10, Ack: ack, Flags: capture.ACK, Gateway: 1},
		}}}
		if err := judge("to backends", trace, netip.MustParsePrefix("10.76.9.0/26")); (err == nil) != sound {
			t.Errorf("its new sender acknowledged %d of %d, and the verdict is %v", ack, uint32(high), err)
		}
	}
}
