package datapath

import (
	"net/netip"
	"slices"
	"testing"
	"time"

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
	}{{[16]byte{}, frontAddr, "drop_unsteered"}, {layout.HashKey, peerAddr, "questions_heard"}, {layout.HashKey, frontAddr, "questions_returned"}} {
		frame := signalFrame(signal{Kind: kindWhoServes}, c.key, c.from, flow4.Service.Addr())
		fate{verdict: drop, counter: c.counter}.check(t, front, front.objects.FrontIngress, frame)
	}
}

func TestAFrontThatYieldsClaimsNoVIPUntilItsTimeIsUp(t *testing.T) {
	front := detachedFront(t, layout.Buckets)
	arp := func(from netip.Addr) []byte {
		return slices.Concat(make([]byte, 12), []byte{8, 6, 0, 1, 8, 0, 6, 4, 0, 1}, make([]byte, 6), from.AsSlice(), make([]byte, 10))
	}
	advertisement := func(target netip.Addr) []byte {
		return leaving(ipPacket(client6, netip.IPv6LinkLocalAllNodes(), layers.IPProtocolICMPv6, append([]byte{136, 7: 0}, target.AsSlice()...)))
	}
	kept := func(frames ...[]byte) (n int) {
		for _, frame := range frames {
			v, _, err := front.objects.FrontEgress.Test(frame)
			if must(t, err); verdict(v) != pass {
				n++
			}
		}
		return n
	}
	solicitation := leaving(ipPacket(flow6.Service.Addr(), client6, layers.IPProtocolICMPv6, []byte{135, 23: 0}))
	claims := [][]byte{arp(flow4.Service.Addr()), advertisement(flow6.Service.Addr()), solicitation}
	must(t, front.Yield(time.Hour))
	if claimed, others := kept(claims...), kept(arp(frontAddr), advertisement(client6)); claimed != 3 || others != 0 {
		t.Errorf("it kept in %d of 3 frames for VIPs, and %d for other addresses", claimed, others)
	}
	must(t, front.Yield(time.Millisecond))
	await(t, "its time to be up", func() bool { return kept(claims...) == 0 })
}
