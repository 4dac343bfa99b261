package repair

import (
	"math"

	"golang.org/x/sys/unix"
)

// Repair mode cannot set the round-trip time, the congestion state or the path
// MTU, so a new socket is made to learn them. It starts its sequence numbers
// early and "sends" a primer, which never leaves the host. Forged ACKs then
// cover the primer, with timestamps that are one round trip old.

const (
	initialWindow = 10 // segments
	// minPrimedWindow is the smallest that one flight of slow start can reach:
	// the kernel grows only a window that was more than half used.
	minPrimedWindow = 16

	// HyStart ends slow start after nine ACKs in one round that all took over
	// 16 ms longer than the fastest. That one, in an earlier round, makes ten.
	hystartACKs        = 10
	hystartDelayMicros = 20_000
)

var zeros [64 << 10]byte

// A primer is the plan for priming one socket.
type primer struct {
	segment uint32 // the socket's segment size until its first ACK
	size    uint32 // bytes that teach the round trip and the window
	hystart uint32 // bytes after those, each a segment, that end slow start
	window  bool   // whether the congestion window grows
}

func planPrimer(s *Snapshot) primer {
	p := primer{segment: 536, size: 2}
	if local, _ := s.Ends(); local.Addr().Is6() {
		p.segment = 1220
	}
	p.segment -= timestampOptionSize * count(s.Negotiated.Timestamps)

	switch window := s.Path.CongestionWindow; {
	case window >= minPrimedWindow:
		p.window, p.size = true, (window-initialWindow)*p.segment
		if s.Path.PastSlowStart && s.Path.CongestionControl == "cubic" {
			p.hystart = hystartACKs
		}
	case s.Send.Flight > 0:
		// Loss detection ignores a SACK that beats the minimum round trip, so
		// that needs a sample of its own, and so a second segment.
		p.size = p.segment + 1
	}
	return p
}

// prime needs the send queue selected.
func (r *restorer) prime() {
	p, path := r.primer, r.snap.Path
	end := r.snap.Send.Seq - p.hystart
	start := end - p.size
	var ownAlgorithm string
	if p.window {
		ownAlgorithm = r.getString(tcpCongestion)
		// Reno takes ACKs at face value. The others would study their timing.
		r.write(tcpCongestion, []byte("reno"))
	}
	chunk := uint32(len(zeros)) / p.segment * p.segment
	for left := p.size; left > 0; left -= min(left, chunk) {
		r.enqueue(zeros[:min(left, chunk)])
	}
	if !r.snap.Negotiated.Timestamps {
		// Only header prediction reads a timestamp that was not negotiated. An
		// ACK that announces the window turns it on for the next.
		r.acknowledge(start+1, 0)
	}
	if p.size > p.segment && r.hasTwoRoundTrips() {
		r.acknowledge(start+p.segment, path.RttMicros)
		r.acknowledge(end, path.MinRttMicros)
	} else {
		r.acknowledge(end, path.RttMicros)
	}
	r.awaitPrimer()
	if !r.tryWrite(tcpCongestion, []byte(path.CongestionControl)) && p.window { // it only tunes
		r.write(tcpCongestion, []byte(ownAlgorithm))
	}
	if p.hystart > 0 {
		r.endSlowStart()
	}
	r.predictWindow()
}

// hasTwoRoundTrips reports whether the socket's clock can tell the usual one from the least.
func (r *restorer) hasTwoRoundTrips() bool {
	path, unit := &r.snap.Path, tick(r.host.withUnit(r.snap.Clock))
	return micros(path.RttMicros)/unit != micros(path.MinRttMicros)/unit
}

// predictWindow forges a last ACK, with the window that the socket will be given. Header
// prediction skips the window of any ACK that repeats the last one, and repair mode does not
// tell it of a change. So it would miss every ACK of a peer that had opened its window fully.
func (r *restorer) predictWindow() {
	seg := r.fromPeer(r.receiveStart(), r.snap.Send.Seq)
	if seg.window = r.scaled(r.snap.Send.Window); seg.window == r.primingWindow() {
		return
	}
	w := r.windows()
	w.sendSeq = seg.seq - 1 // only a later segment may shrink a window
	r.setWindows(w)
	r.inject(seg)
	r.await("the peer's window", func() bool { return r.windows().sendSeq == seg.seq })
}

// primingWindow is what the primer's ACKs announce. The kernel bounds its segments by half of the largest window
// so far, but a window that bounds nothing will do, which saves [restorer.predictWindow] its ACK.
func (r *restorer) primingWindow() uint16 {
	if r.windowBoundsNothing() {
		return r.scaled(r.snap.Send.Window)
	}
	return max(r.scaled(r.snap.Send.MaxWindow), 1)
}

func (r *restorer) windowBoundsNothing() bool {
	return uint32(r.scaled(r.snap.Send.Window))<<r.snap.Negotiated.SendScale >= 2*r.snap.Negotiated.Mss
}

// scaled returns a window as the peer would announce it.
func (r *restorer) scaled(window uint32) uint16 {
	return uint16(min(window>>r.snap.Negotiated.SendScale, math.MaxUint16))
}

// endSlowStart keeps CUBIC from doubling a window that already fills the path.
func (r *restorer) endSlowStart() {
	path, start := r.snap.Path, r.snap.Send.Seq-r.primer.hystart
	r.primeRound(start, 1, path.MinRttMicros)
	r.primeRound(start+1, r.primer.hystart-1, max(path.RttMicros, path.MinRttMicros+hystartDelayMicros))
}

// primeRound sends segments of one byte, then acknowledges each.
func (r *restorer) primeRound(start, segments, rttMicros uint32) {
	for range segments {
		r.enqueue(zeros[:1])
	}
	for i := range segments {
		r.acknowledge(start+i+1, rttMicros)
	}
	r.awaitPrimer()
}

func (r *restorer) acknowledge(ack, rttMicros uint32) { r.inject(r.acknowledgement(ack, rttMicros)) }

// acknowledgement is an ACK that took rttMicros to come. Its window
// makes the kernel work out its segment size anew.
func (r *restorer) acknowledgement(ack, rttMicros uint32) segment {
	seg := r.fromPeer(r.receiveStart(), ack)
	seg.window = r.primingWindow()
	if rttMicros > 0 {
		// The segment's own timestamp stays zero, which PAWS does not hold against the peer.
		seg.timestamped = true
		seg.echo = r.clock - uint32(micros(rttMicros)/tick(r.clock))
	}
	return seg
}

func (r *restorer) awaitPrimer() {
	r.await("the primer's ACK", func() bool { return r.ioctl(unix.SIOCOUTQ) == 0 })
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
