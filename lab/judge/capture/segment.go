// Package capture records the TCP segments that leave each gateway's link, and
// checks from those alone that a connection never has two senders.
package capture

import (
	"encoding/binary"
	"net/netip"
	"time"
)

// A Flow is a connection, as its server sees it.
type Flow struct{ Server, Client netip.AddrPort }

// A Segment is the header of a TCP segment that a gateway sent.
type Segment struct {
	Time      time.Duration // since 1970, by the kernel's clock
	Seq, Ack  uint32
	Timestamp uint32 // TSval; 0 if there is none
	Length    uint32 // of the data
	Gateway   uint16 // an index into the capture's names
	Flags     uint8
	HopLimit  uint8
}

// TCP's flags.
const (
	FIN = 0x01
	SYN = 0x02
	RST = 0x04
	ACK = 0x10
)

// Refusal reports whether s is the answer to a SYN for which nobody listens.
func (s Segment) Refusal() bool { return s.Flags == RST|ACK && s.Seq == 0 }

// end is the sequence number that follows the segment.
func (s Segment) end() uint32 {
	if s.Flags&(SYN|FIN) != 0 {
		return s.Seq + s.Length + 1
	}
	return s.Seq + s.Length
}

const (
	ethernetLen = 14
	ipv4Len     = 20
	ipv6Len     = 40
	tcpLen      = 20
	protocolTCP = 6
)

// parse reads the start of an Ethernet frame that was wireLen bytes long.
func parse(frame []byte, wireLen int) (flow Flow, s Segment, ok bool) {
	if len(frame) < ethernetLen || !isIP(frame) {
		return flow, s, false
	}
	return parsePacket(frame[ethernetLen:], wireLen-ethernetLen)
}

func isIP(frame []byte) bool {
	etherType := binary.BigEndian.Uint16(frame[12:])
	return etherType == 0x0800 || etherType == 0x86dd
}

// parsePacket takes an IP packet's sender for the server.
func parsePacket(packet []byte, wireLen int) (flow Flow, s Segment, ok bool) {
	from, to, offset := parseIP(packet)
	if !from.IsValid() || len(packet) < offset+tcpLen {
		return flow, s, false
	}
	tcp := packet[offset:]
	headerLen := int(tcp[12]>>4) * 4
	if headerLen < tcpLen || len(tcp) < headerLen {
		return flow, s, false
	}
	hopLimit := packet[8]
	if from.Is6() {
		hopLimit = packet[7]
	}
	flow.Server = netip.AddrPortFrom(from, binary.BigEndian.Uint16(tcp))
	flow.Client = netip.AddrPortFrom(to, binary.BigEndian.Uint16(tcp[2:]))
	return flow, Segment{
		Seq:       binary.BigEndian.Uint32(tcp[4:]),
		Ack:       binary.BigEndian.Uint32(tcp[8:]),
		Timestamp: timestamp(tcp[tcpLen:headerLen]),
		Length:    uint32(min(wireLen, statedLen(packet, wireLen)) - offset - headerLen),
		Flags:     tcp[13],
		HopLimit:  hopLimit,
	}, true
}

// statedLen is less than a frame that a gate could not trim. A packet too big for its header to tell states nothing.
func statedLen(ip []byte, wireLen int) int {
	stated, before := binary.BigEndian.Uint16(ip[2:]), 0
	if ip[0]>>4 == 6 {
		stated, before = binary.BigEndian.Uint16(ip[4:]), ipv6Len
	}
	if stated == 0 {
		return wireLen
	}
	return before + int(stated)
}

// parseIP returns a TCP packet's addresses and where its TCP header starts.
func parseIP(ip []byte) (from, to netip.Addr, offset int) {
	if len(ip) < ipv6Len { // as long as the shortest IPv4 segment
		return from, to, 0
	}
	switch version := ip[0] >> 4; {
	case version == 4 && ip[9] == protocolTCP && ip[0]&0xf >= ipv4Len/4:
		return netip.AddrFrom4([4]byte(ip[12:])), netip.AddrFrom4([4]byte(ip[16:])), int(ip[0]&0xf) * 4
	case version == 6 && ip[6] == protocolTCP:
		return netip.AddrFrom16([16]byte(ip[8:])), netip.AddrFrom16([16]byte(ip[24:])), ipv6Len
	default:
		return from, to, 0
	}
}

func timestamp(options []byte) uint32 {
	const noOperation, timestamps, timestampsLen = 1, 8, 10
	for len(options) >= timestampsLen {
		switch kind, length := options[0], int(options[1]); {
		case kind == timestamps:
			return binary.BigEndian.Uint32(options[2:])
		case kind == noOperation:
			options = options[1:]
		case length < 2 || length > len(options):
			return 0
		default:
			options = options[length:]
		}
	}
	return 0
}
