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

		outer := gopacket.NewPacket(tunnelled, layers.LayerTypeEthernet, gopacket.Default)
		if outer.TransportLayer() == nil {
			if p := protocolOf(tunnelled[ethernetSize:]); len(packet) <= 1400 || p != layers.IPProtocolICMPv4 && p != layers.IPProtocolICMPv6 {
				t.Fatalf("the front neither tunnelled it nor said that it is too big: %x", tunnelled)
			}
			return
		}
		bucket := steering.Bucket(binary.BigEndian.Uint32(outer.TransportLayer().LayerPayload()[4:]))
		gate.SetBucket(bucket, steering.Route{Kind: steering.Local, Epoch: steering.MaxEpoch})
		defer gate.SetBucket(bucket, steering.Route{})

		unpadded, at := lessPadding(packet), transportOffset(packet)
		var isSYN, isRefused bool
		if protocolOf(packet) == layers.IPProtocolTCP {
			from, to := binary.BigEndian.Uint16(packet[at:]), binary.BigEndian.Uint16(packet[at+2:])
			isSYN = len(packet) > at+13 && packet[at+13]&0x02 != 0
			isRefused = isSYN && (to == 0 || from == 0 && packet[at+13]&0x10 == 0) // with an ACK it opens nothing
			if to != 0 {
				must(t, gate.OpenPort(to, NoOwner))
				defer func() { must(t, gate.ClosePort(to)) }()
			}
		}
		v, out, err := run(gate.objects.GateIngress, arriving(tunnelled[ethernetSize:]))
		must(t, err)
		right := v == pass && (bytes.Equal(out, in) || bytes.Equal(out, arriving(unpadded)))
		if isRefused {
			right = v != pass
		} else if isSYN {
			right = v == pass && isAdmittedSYN(out[ethernetSize:], packet)
		}
		// If its headers reach into its padding, the gate may drop it, or leave that to the kernel.
		if whole, _, _ := run(front.objects.FrontIngress, arriving(unpadded)); whole != redirect {
			right = v != pass || len(lessPadding(out[ethernetSize:])) <= len(unpadded)
		}
		if !right {
			t.Fatalf("the gate gave verdict %d, frame %x, and counted %v", v, out, counters(t, gate))
		}
	})
}

// isAdmittedSYN reports whether got is sent, less its request for ECN and any data. Other tests have a kernel verify the checksums.
func isAdmittedSYN(got, sent []byte) bool {
	at, want := transportOffset(sent), bytes.Clone(sent)
	want[at+12], want[at+13] = want[at+12]&^0x01, want[at+13]&^0xc0
	if end := at + 4*int(sent[at+12]>>4); end < len(lessPadding(sent)) && sent[0]>>4 == 6 {
		binary.BigEndian.PutUint16(want[4:], uint16(end-at))
	} else if end < len(lessPadding(sent)) {
		binary.BigEndian.PutUint16(want[2:], uint16(end))
	}
	if copy(want[at+16:at+18], got[min(at+16, len(got)):]); sent[0]>>4 != 6 {
		copy(want[10:12], got[10:])
	}
	return bytes.Equal(lessPadding(got), lessPadding(want))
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
