package handoff

import (
	"net/netip"
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// A drain must not give up a handshake that only a fault has delayed. Both ends double their
// waits, so after a cut of 7 s neither speaks again before 12 s. So a drain has the SYN-ACK
// repeated every second. And if a front says that it is still cut, the drain waits longer.

// RepeatSynAck has the kernel repeat a half-open socket's SYN-ACK now. It may do nothing.
type RepeatSynAck struct{ Flow steering.Flow }

func (RepeatSynAck) action() {}

// CutFromAFront names the gateways that some front cannot hear. Repeat it each second while [Node.DrainAwaitsHandshakes].
type CutFromAFront struct{ Gateways []netip.Addr }

// DrainAwaitsHandshakes reports whether a straggler's unfinished handshake holds up a drain.
func (n *Node) DrainAwaitsHandshakes() bool {
	return n.admission.Draining && slices.ContainsFunc(n.split, func(b *bucket) bool { return b.tally.unfinished > 0 })
}

// A straggler's packets come by its bucket's owner, or straight from a front that is stale.
func (c CutFromAFront) apply(n *Node) {
	for _, b := range n.split {
		if slices.Contains(c.Gateways, b.route.Peer) || slices.Contains(c.Gateways, n.self.Addr) {
			b.cutUntil = n.now + ownerSilence
		}
	}
}

// isCutFromAFront stops being true maxExcuse after a handshake was due, for a cut may never heal.
func (n *Node) isCutFromAFront(b *bucket, due time.Duration) bool {
	return n.now < min(b.cutUntil, due+maxExcuse)
}

// askAgain is for a half-open socket. A flood's are left alone, or it would be amplified. So is
// one of a ceded bucket, whose client may have connected to the successor.
func (n *Node) askAgain(e *entry) {
	b := e.bucket
	if n.holdsUpDrain(e) && n.now <= b.heardUntil && !b.ceded && n.handshakes <= maxAskedAgain && n.now >= max(e.born, e.askedAt)+time.Second {
		e.askedAt = n.now
		n.do(RepeatSynAck{e.flow})
	}
}
