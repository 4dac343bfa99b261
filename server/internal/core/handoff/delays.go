package handoff

import (
	"time"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// A drain must not give up a handshake that only a fault has delayed. Both ends double their
// waits, so after a cut of 7 s neither speaks again before 12 s. So a drain has the SYN-ACK
// repeated every second.

// RepeatSynAck has the kernel repeat a half-open socket's SYN-ACK now. It may do nothing.
type RepeatSynAck struct{ Flow steering.Flow }

func (RepeatSynAck) action() {}

// askAgain is for a half-open socket. A flood's are left alone, or it would be amplified.
// A ceded bucket's client may have connected to the successor, so the gate asks that one first.
func (n *Node) askAgain(e *entry) {
	b := e.bucket
	if n.holdsUpDrain(e) && n.now <= b.heardUntil && n.handshakes <= maxAskedAgain && n.now >= max(e.born, e.askedAt)+time.Second {
		e.askedAt = n.now
		n.do(RepeatSynAck{e.flow})
	}
}
