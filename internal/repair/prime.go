package repair

import (
	"math"

	"golang.org/x/sys/unix"
)

// Repair mode cannot set the round-trip time, the congestion window or the
// path MTU, so a new socket is made to learn them. It starts its sequence
// numbers early and "sends" a primer, which never leaves the host. Forged ACKs
// then cover the primer, with timestamps that are one round trip old.

const (
	initialWindow = 10 // segments
	// minPrimedWindow is the smallest that one flight of slow start can reach:
	// the kernel grows only a window that was more than half used.
	minPrimedWindow = 16
)

var zeros [64 << 10]byte

// primerSegment is the socket's segment size until its first ACK.
func (r *restorer) primerSegment() uint32 {
	size := uint32(536)
	if r.local.Addr().Is6() {
		size = 1220
	}
	return size - timestampOptionSize*count(r.snap.Negotiated.Timestamps)
}

func (r *restorer) primesWindow() bool { return r.snap.Path.CongestionWindow >= minPrimedWindow }

// primerSize is a segment for each that slow start must add. Otherwise it is
// just enough for one sample, or for two if there is a flight: the second is
// the minimum round trip, and loss detection ignores any SACK that beats it.
func (r *restorer) primerSize() uint32 {
	switch {
	case r.primesWindow():
		return (r.snap.Path.CongestionWindow - initialWindow) * r.primerSegment()
	case r.snap.Send.Flight > 0:
		return r.primerSegment() + 1
	}
	return 2
}

// prime needs the send queue selected.
func (r *restorer) prime() {
	path, end := r.snap.Path, r.snap.Send.Seq
	start := end - r.primerSize()
	if r.primesWindow() {
		// Reno takes ACKs at face value. The others would study their timing.
		r.write(tcpCongestion, []byte("reno"))
	}
	r.writePrimer()
	if !r.snap.Negotiated.Timestamps {
		// Only header prediction reads a timestamp that was not negotiated. An
		// ACK that announces the window turns it on for the next.
		r.acknowledge(start+1, 0)
	}
	if r.primerSize() > r.primerSegment() {
		r.acknowledge(start+r.primerSegment(), path.RttMicros)
		r.acknowledge(end, path.MinRttMicros)
	} else {
		r.acknowledge(end, path.RttMicros)
	}
	r.await("the primer's ACK", func() bool { return r.ioctl(unix.SIOCOUTQ) == 0 })
	r.write(tcpCongestion, []byte(path.CongestionControl))
}

func (r *restorer) writePrimer() {
	chunk := uint32(len(zeros)) / r.primerSegment() * r.primerSegment()
	for left := r.primerSize(); left > 0; left -= min(left, chunk) {
		r.enqueue(zeros[:min(left, chunk)])
	}
}

// acknowledge forges an ACK that took rttMicros to come. It announces the
// peer's largest window, which makes the kernel work out its segment size anew.
func (r *restorer) acknowledge(ack, rttMicros uint32) {
	seg := r.fromPeer(r.receiveStart(), ack)
	seg.window = uint16(min(max(r.snap.Send.MaxWindow>>r.snap.Negotiated.SendScale, 1), math.MaxUint16))
	if rttMicros > 0 {
		// Our own value stays zero, which PAWS does not hold against the peer.
		seg.timestamped = true
		seg.echo = r.clock - uint32(micros(rttMicros)/tick(r.clock))
	}
	r.inject(seg)
}

// narrowPath forges the ICMP message that taught the source its path MTU. The
// kernel then keeps it as it would any other, and lets it expire.
func (r *restorer) narrowPath() {
	mtu := r.snap.Path.Mtu
	if r.err != nil || mtu == 0 || mtu >= r.snap.Negotiated.Mss+headersSize(r.local.Addr()) {
		return
	}
	quoted := segment{from: r.local, to: r.remote, seq: r.snap.Send.Seq, flags: flagACK}
	r.check("forging ICMP", r.host.send(r.local.Addr(), tooBig(quoted, uint16(mtu))))
}
