package datapath

import (
	"bytes"
	"encoding/binary"
	"errors"
	"testing"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"
	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// FuzzParsers checks that whatever the front steers, the gate finds the same
// bucket for it and delivers it unchanged but for its padding, and that the front
// takes nothing but TCP and ICMP.
func FuzzParsers(f *testing.F) {
	front, gate := detachedFront(f, layout.Buckets), detachedGate(f)
	for _, flow := range []steering.Flow{flow4, flow6} {
		for _, packet := range [][]byte{request(flow), tooBig(flow.Service.Addr(), reply(flow, ack))} {
			for size := 20; size <= len(packet); size++ {
				f.Add(packet[:size])
			}
		}
	}

	f.Fuzz(func(t *testing.T, packet []byte) {
		in := arriving(packet)
		v, tunnelled, err := run(front.objects.FrontIngress, in)
		if errors.Is(err, unix.EINVAL) {
			return // the kernel runs no frame with half an IP header, nor a huge one
		}
		must(t, err)
		if v != redirect {
			if !bytes.Equal(tunnelled, in) {
				t.Fatalf("the front changed a frame that it did not steer: %x", tunnelled)
			}
			return
		}
		if p := protocolOf(packet); p != layers.IPProtocolTCP && p != layers.IPProtocolICMPv4 && p != layers.IPProtocolICMPv6 {
			t.Fatalf("the front steered %v", p)
		}

		unpadded := arriving(lessPadding(packet))
		if v, _, _ := run(front.objects.FrontIngress, unpadded); v != redirect {
			return // its headers reach into its padding, so the gate or the kernel drops it
		}

		outer := gopacket.NewPacket(tunnelled, layers.LayerTypeEthernet, gopacket.Default)
		if outer.TransportLayer() == nil && len(packet) > 1400 {
			return // the front has answered that it is too big
		}
		bucket := steering.Bucket(binary.BigEndian.Uint32(outer.TransportLayer().LayerPayload()[4:]))
		gate.SetBucket(bucket, steering.Route{Kind: steering.Local, Epoch: steering.MaxEpoch})
		defer gate.SetBucket(bucket, steering.Route{})
		same := bytes.Equal
		if protocolOf(packet) == layers.IPProtocolTCP {
			at := transportOffset(packet)
			from, to := binary.BigEndian.Uint16(packet[at:]), binary.BigEndian.Uint16(packet[at+2:])
			if from == 0 || to == 0 {
				return // no connection has such a port
			}
			must(t, gate.OpenPort(to, NoOwner))
			defer func() { must(t, gate.ClosePort(to)) }()
			if isSYN := packet[at+13]&2 != 0; isSYN { // it loses its data and its request for ECN, and keeps its addresses, ports and numbers
				same = func(a, b []byte) bool {
					return bytes.HasPrefix(a[ethernetSize+12:], b[ethernetSize+12:ethernetSize+at+12])
				}
			}
		}
		v, out, err := run(gate.objects.GateIngress, arriving(tunnelled[ethernetSize:]))
		if err != nil || v != pass || !same(out, in) && !same(out, unpadded) {
			t.Fatalf("the gate gave verdict %d, frame %x, error %v, and counted %v", v, out, err, counters(t, gate))
		}
	})
}

func protocolOf(packet []byte) layers.IPProtocol {
	if packet[0]>>4 == 6 {
		return layers.IPProtocol(packet[6])
	}
	return layers.IPProtocol(packet[9])
}

func transportOffset(packet []byte) int {
	if packet[0]>>4 == 6 {
		return 40
	}
	return 4 * int(packet[0]&15)
}

// lessPadding cuts a packet to the length that its header gives.
func lessPadding(packet []byte) []byte {
	length := int(binary.BigEndian.Uint16(packet[2:]))
	if packet[0]>>4 == 6 {
		length = 40 + int(binary.BigEndian.Uint16(packet[4:]))
	}
	return packet[:min(max(length, 20), len(packet))]
}
