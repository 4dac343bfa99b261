package handoff

import "github.com/tidewater/relay/internal/steering"

func (h Handshake) apply(n *Node) {
	if len(n.bucketOf(h.Flow).entries) >= maxBucketFlows || n.handshakes >= maxHandshakes {
		n.shed.Handshakes++
		return
	}
	e := n.entryFor(h.Flow)
	if e == nil || e.state == handshaking && (e.cookie > n.now || !h.Cookie) {
		return // a repeated SYN-ACK does not buy more time
	}
	if e.until = n.now + handshakeTimeout; h.Cookie {
		e.cookie = e.until
	}
	// A worker may have yet to report the end of the tuple's last connection.
	if e.state != served {
		n.become(e, handshaking)
	}
}

// sweep asks the kernel about the flows whose end no worker will report.
func (n *Node) sweep() {
	if n.now < n.nextSweep {
		return
	}
	n.nextSweep = n.now + sweepInterval

	var waiting, looked []*entry
	var flows []steering.Flow
	for _, e := range n.watched {
		switch {
		case e.state == ended && n.now >= e.until && !e.bucket.busy:
			n.drop(e)
			e.isWatched = false
		case e.state != handshaking && e.state != unattended && e.state != ended:
			e.isWatched = false
		case e.state == ended || len(flows) == maxLooks:
			waiting = append(waiting, e)
		default:
			looked = append(looked, e)
			flows = append(flows, e.flow)
		}
	}
	n.watched = append(waiting, looked...) // the others go first next time
	if len(flows) > 0 {
		n.do(Look{flows})
	}
}

func (s Sighted) apply(n *Node) {
	for _, seen := range s.Sightings {
		e := n.entryFor(seen.Flow)
		if e == nil || e.state == served || e.lent {
			continue
		}
		switch seen.State {
		case Open:
			n.become(e, unattended)
			e.cookie = 0
		case TimeWait:
			if e.state != ended {
				n.become(e, ended)
				e.cookie, e.until = 0, n.now+timeWait
			}
		case HalfOpen:
			if e.state != handshaking {
				Handshake{Flow: e.flow}.apply(n)
			} else if n.now >= e.until {
				n.writeOff(e)
			}
		case NoSocket:
			if n.now >= e.cookie {
				n.drop(e)
			}
		}
	}
}

// writeOff gives up on a half-open socket. A straggler's is ended, or each
// SYN-ACK that it repeats would hold the drain up all over again.
func (n *Node) writeOff(e *entry) {
	if e.pinned() && e.bucket.route.Kind == steering.Forward {
		n.do(Destroy{[]steering.Flow{e.flow}})
	}
	n.drop(e)
}

// drop records that e is over. If its bucket's owner may be forwarding it
// here, the entry has to stay until a follow-up has said so.
func (n *Node) drop(e *entry) {
	if e.bucket.owned() && !e.bucket.busy {
		n.forget(e.bucket, func(other *entry) bool { return other == e })
	} else {
		n.become(e, gone)
	}
}
