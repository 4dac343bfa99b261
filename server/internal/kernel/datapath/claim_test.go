package datapath

import (
	"net/netip"
	"testing"

	"github.com/gopacket/gopacket/layers"

	"github.com/tidewater/relay/server/internal/core/steering"
)

func TestAFrontTakesOnlyASignedClaimWithAHigherEpoch(t *testing.T) {
	front := detachedFront(t, layout.Buckets)
	front.Steer(1, gateAddr, 5)
	for _, c := range []struct {
		bucket  steering.Bucket
		epoch   steering.Epoch
		key     [16]byte
		counter string
		want    netip.Addr
	}{
		{1, 6, [16]byte{}, "drop_bad_signal", gateAddr},
		{steering.Bucket(layout.Buckets + 1), 6, layout.HashKey, "drop_bad_signal", gateAddr},
		{1, 4, layout.HashKey, "claims_heard", gateAddr},
		{1, 5, layout.HashKey, "claims_heard", gateAddr},
		{1, 6, layout.HashKey, "claims_heard", peerAddr},
	} {
		header := []byte{0xc0, 0, TunnelPort >> 8, TunnelPort & 0xff, 0, 36, 0, 0}
		claim := claimSignal(c.bucket, peerAddr, c.epoch).signed(c.key, gateAddr)
		frame := arriving(ipPacket(gateAddr, frontAddr, layers.IPProtocolUDP, append(header, claim.encode()...)))
		fate{verdict: drop, counter: c.counter}.check(t, front, front.objects.FrontIngress, frame)
		if owner, _ := front.Steering(1); owner != c.want {
			t.Errorf("after %+v the owner is %v", c, owner)
		}
	}
}
