package capture

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/net/bpf"

	"github.com/tidewater/relay/server/internal/kernel/datapath"
)

// A Hop is a client's packet as it crossed the router: on its way to a front,
// or tunnelled from a front or a gateway to a gateway.
type Hop struct {
	Time     time.Duration // as a Segment's
	From, To [4]byte       // nodes' addresses; From is zero for the client
	Spare    bool          // a copy that only a straggler accepts. The packet itself has a hop of its own. See bpf/failover/fallback.h
}

// A Trail records where the clients' packets go. It sees a bare packet as it leaves the
// router, which tells its front. It sees a tunnelled one as it arrives, before a cut drops it.
type Trail struct{ bare, tunnelled *leg }

type leg struct {
	*recorder
	hops map[Flow][]Hop
}

// Follow starts a trail in the calling thread's network namespace, which is the router's.
func Follow(vips ...netip.Addr) (t *Trail, err error) {
	t = &Trail{}
	if t.bare, err = follow(outgoing, readBare, vips); err == nil {
		if t.tunnelled, err = follow(incoming, readTunnelled, vips); err != nil {
			_, _ = t.bare.close()
		}
	}
	if err != nil {
		return nil, fmt.Errorf("capture on the router: %w", err)
	}
	return t, nil
}

func follow(direction bpf.JumpTest, read func(frame []byte) (Hop, []byte), vips []netip.Addr) (l *leg, err error) {
	l = &leg{hops: map[Flow][]Hop{}}
	l.recorder, err = record("", direction, func(frame []byte, wireLen int, when time.Duration) bool {
		if len(frame) < ethernetLen+tunnelLen || !isIP(frame) {
			return false
		}
		hop, packet := read(frame)
		backwards, _, ok := parsePacket(packet, wireLen)
		flow := Flow{Server: backwards.Client, Client: backwards.Server}
		if ok = ok && slices.Contains(vips, flow.Server.Addr()); ok {
			hop.Time = when
			l.hops[flow] = append(l.hops[flow], hop)
		}
		return ok
	})
	return l, err
}

const protocolUDP, tunnelLen = 17, 36

// In the lab, a node's Ethernet address ends in its IPv4 address.
func readBare(frame []byte) (Hop, []byte) { return Hop{To: [4]byte(frame[2:])}, frame[ethernetLen:] }

func readTunnelled(frame []byte) (Hop, []byte) {
	ip := frame[ethernetLen:]
	if ip[0] != 0x45 || ip[9] != protocolUDP || binary.BigEndian.Uint16(ip[ipv4Len+2:]) != datapath.TunnelPort {
		return Hop{}, nil
	}
	const slotCopy, untaggedBits = 0x40, 1<<18 - 1 // see bpf/packet/seal.h
	header := ip[tunnelLen-8:]
	slot, epoch := header[1], binary.BigEndian.Uint32(header[4:])&untaggedBits
	if isSealed := header[0] != 1; !isSealed {
		slot = header[2]
	}
	return Hop{From: [4]byte(ip[12:]), To: [4]byte(ip[16:]), Spare: slot&slotCopy != 0 && epoch == 0}, ip[tunnelLen:]
}

// Close returns each flow's hops in order, and how many packets were missed.
func (t *Trail) Close() (hops map[Flow][]Hop, dropped int, err error) {
	hops = map[Flow][]Hop{}
	for _, l := range []*leg{t.bare, t.tunnelled} {
		missed, closeErr := l.close()
		dropped, err = dropped+missed, errors.Join(err, closeErr)
		for flow, found := range l.hops {
			hops[flow] = append(hops[flow], found...)
			delete(l.hops, flow)
		}
	}
	for _, hops := range hops {
		slices.SortStableFunc(hops, func(a, b Hop) int { return cmp.Compare(a.Time, b.Time) })
	}
	return hops, dropped, err
}
