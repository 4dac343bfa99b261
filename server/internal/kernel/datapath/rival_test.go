package datapath

import (
	"net/netip"
	"testing"

	"github.com/gopacket/gopacket/layers"
)

func signalFrame(s signal, key [16]byte, from, to netip.Addr) []byte {
	header := []byte{0xc0, 0, TunnelPort >> 8, TunnelPort & 0xff, 0, 36, 0, 0}
	return arriving(ipPacket(from, to, layers.IPProtocolUDP, append(header, s.signed(key, from).encode()...)))
}

func TestAFrontCountsOnlyItsOwnQuestionAsReturned(t *testing.T) {
	front := detachedFront(t, layout.Buckets)
	for _, c := range []struct {
		key     [16]byte
		from    netip.Addr
		counter string
	}{{[16]byte{}, frontAddr, "drop_unsteered"}, {layout.HashKey, peerAddr, "drop_unsteered"}, {layout.HashKey, frontAddr, "questions_returned"}} {
		frame := signalFrame(signal{Kind: kindWhoServes}, c.key, c.from, flow4.Service.Addr())
		fate{verdict: drop, counter: c.counter}.check(t, front, front.objects.FrontIngress, frame)
	}
}
