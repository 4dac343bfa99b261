package repair

import (
	"errors"
	"net/netip"
	"time"

	"golang.org/x/sys/unix"
)

// injectionPatience bounds the wait for a forged segment. Loopback nearly
// always delivers it within the call that sends it, but a busy kernel may defer it.
const injectionPatience = time.Second

var errNotDelivered = errors.New("a segment sent over loopback had no effect; is a firewall dropping it?")

// send routes an IP packet, to a socket of this host or to a peer.
func (h *Host) send(to netip.Addr, packet []byte) error {
	return unix.Sendto(h.family(domainOf(to)).raw, packet, 0, toSockaddr(netip.AddrPortFrom(to, 0)))
}

func (h *Host) sendSegment(seg segment) error { return h.send(seg.to.Addr(), seg.marshal()) }

// fromPeer returns an ACK that announces a zero window, so it releases no data.
func (r *restorer) fromPeer(seq, ack uint32) segment {
	return segment{from: r.remote, to: r.local, seq: seq, ack: ack, flags: flagACK}
}

func (r *restorer) inject(seg segment) {
	if r.err == nil {
		r.check("forging a segment", r.host.sendSegment(seg))
	}
}

func (r *restorer) await(what string, done func() bool) {
	var waited time.Duration
	for pause := 20 * time.Microsecond; !done() && r.err == nil; pause *= 2 {
		if waited > injectionPatience {
			r.check("waiting for "+what, errNotDelivered)
			return
		}
		time.Sleep(pause)
		waited += pause
	}
}

// Poke makes a TIME_WAIT repeat its last ACK, unless the number zero happens to be in its window. A tuple with no socket answers with a reset.
func (h *Host) Poke(local, remote netip.AddrPort) {
	h.sendHint(segment{from: remote, to: local, flags: flagACK})
}

// RepeatSYN gives a half-open socket its SYN again, which makes the kernel repeat the SYN-ACK at once.
// Only the first sequence number will do. Another may end the socket.
func (h *Host) RepeatSYN(local, remote netip.AddrPort, seq uint32) error {
	return h.sendSegment(segment{from: remote, to: local, seq: seq, flags: flagSYN})
}
