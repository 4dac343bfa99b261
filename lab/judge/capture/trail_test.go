package capture

import (
	"encoding/binary"
	"net"
	"net/netip"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"

	"github.com/tidewater/relay/server/internal/kernel/datapath"
	"github.com/tidewater/relay/server/internal/testkit/netnstest"
)

func TestATrailSeesAPacketBareAndTunnelled(t *testing.T) {
	router, node := netnstest.New(t), netnstest.New(t)
	netnstest.Veth(router, "eth0", node, "eth0")
	router.IP("addr add 198.51.100.2/24 dev eth0")
	node.IP("addr add 198.51.100.1/24 dev eth0", "route add default via 198.51.100.2")
	// The router passes the VIP's packets back down the same link, to a front that is not there.
	router.IP("neigh add 198.51.100.9 lladdr 02:00:0a:00:01:01 dev eth0", "route add "+flow.Server.Addr().String()+" via 198.51.100.9")
	router.Do(func() error { return os.WriteFile("/proc/sys/net/ipv4/ip_forward", []byte("1"), 0) })
	var trail *Trail
	router.Do(func() (err error) {
		trail, err = Follow(flow.Server.Addr())
		return err
	})

	gateway := netip.MustParseAddr("10.0.0.7")
	inner := gopacket.NewSerializeBuffer()
	node.Do(func() error {
		dialer := net.Dialer{LocalAddr: net.TCPAddrFromAddrPort(flow.Client), Timeout: 300 * time.Millisecond}
		_, _ = dialer.Dial("tcp", flow.Server.String()) // a SYN that nobody answers
		err := gopacket.SerializeLayers(inner, gopacket.SerializeOptions{FixLengths: true}, gopacket.Payload(make([]byte, 8)),
			&layers.IPv4{Version: 4, Protocol: layers.IPProtocolTCP, SrcIP: flow.Client.Addr().AsSlice(), DstIP: flow.Server.Addr().AsSlice()},
			&layers.TCP{SrcPort: layers.TCPPort(flow.Client.Port()), DstPort: layers.TCPPort(flow.Server.Port())})
		if err != nil {
			return err
		}
		tunnel, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(netip.AddrPortFrom(gateway, datapath.TunnelPort)))
		if err != nil {
			return err
		}
		defer tunnel.Close()
		_, err = tunnel.Write(inner.Bytes())
		return err
	})

	all, dropped, err := trail.Close()
	hops := all[flow]
	for i := range hops {
		hops[i].Time = 0
	}
	want := []Hop{{To: [4]byte{10, 0, 1, 1}}, {From: flow.Client.Addr().As4(), To: gateway.As4()}}
	if err != nil || dropped != 0 || len(all) != 1 || !slices.Equal(slices.Compact(hops), want) {
		t.Errorf("got %v, with %d drops and error %v; want %v", all, dropped, err, want)
	}
}

func TestOnlyACopyWithNoEpochIsSpare(t *testing.T) {
	for header, want := range map[[8]byte]bool{
		{1, 1, 0x41, 2, 0, 0, 0, 0}: true,
		{1, 1, 0x41, 2, 0, 0, 0, 7}: false, // a successor's copy
		{1, 0, 0x01, 2, 0, 0, 0, 0}: false,

		{0x46, 0xc1, 2, 0xc1, 0xab, 0xcc, 0, 0}: true, // sealed
		{0x46, 0xc1, 2, 0xc1, 0xab, 0xcc, 0, 7}: false,
		{0x04, 0x81, 0x42, 1, 0xab, 0xcc, 0, 0}: false,
	} {
		frame := make([]byte, ethernetLen+tunnelLen)
		ip := frame[ethernetLen:]
		ip[0], ip[9] = 0x45, protocolUDP
		binary.BigEndian.PutUint16(ip[ipv4Len+2:], datapath.TunnelPort)
		copy(ip[ipv4Len+8:], header[:])
		if hop, _ := readTunnelled(frame); hop.Spare != want {
			t.Errorf("%x: got %+v", header, hop)
		}
	}
}
