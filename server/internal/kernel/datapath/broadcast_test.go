package datapath

import (
	"net"
	"testing"

	"github.com/gopacket/gopacket/layers"
)

func TestAFrontDropsWhatIsBroadcastToAVIP(t *testing.T) {
	front := detachedFront(t, layout.Buckets)
	for _, to := range []net.HardwareAddr{layers.EthernetBroadcast, {0x33, 0x33, 0, 0, 0, 1}} {
		for _, packet := range [][]byte{
			ipPacket(client4, vip4, layers.IPProtocolUDP, make([]byte, 8)),
			ipPacket(client6, vip6, layers.IPProtocolUDP, make([]byte, 8)),
		} {
			fate{verdict: drop, counter: "drop_malformed"}.check(t, front, front.objects.FrontIngress, frame(to, routerMAC, packet))
		}
		own := ipPacket(client4, frontAddr, layers.IPProtocolUDP, make([]byte, 8))
		fate{verdict: pass, counter: "passed"}.check(t, front, front.objects.FrontIngress, frame(to, routerMAC, own))
	}
}
