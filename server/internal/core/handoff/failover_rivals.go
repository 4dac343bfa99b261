package handoff

import (
	"time"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// If an owner and a holder both have an open socket for one tuple, only the client knows which is its own.
// Ages cannot tell, since a hypervisor may hide a pause from a clock. So both are kept, and asked to send a
// keepalive. The owner's gate copies what does not fit its own socket to the holder. The one that hears from the client wins.
//
// A client that has vanished says nothing. A socket from before its gateway's last proof of having no successor then
// gives way, for the client has finished another handshake since. That is an order of events, which no pause can change.

// A Hearing changes whenever a socket gets a segment that fits it, and differs from socket to socket. Zero is none.
type Hearing uint32

// SendKeepalive has an open socket send one. It may do nothing.
type SendKeepalive struct{ Flow steering.Flow }

func (SendKeepalive) action() {}

const (
	// settling outlasts a segment that the client sent before it began the later connection.
	settling = recallInterval / 2
	// holdersTurn is for how long only the owner's socket sends keepalives. It is nearly always the client's.
	holdersTurn = 2 * recallInterval
	// clientsTurn is for how long only the client can decide.
	clientsTurn = 3 * holdersTurn
)

// A rivalry is what an entry knows of another gateway's open socket for its tuple.
type rivalry struct {
	with        steering.Peer
	since, last time.Duration
	own, theirs Hearing // as at countedAt
	countedAt   time.Duration
}

// rivalOf begins afresh with a new rival, or after a gap.
func (n *Node) rivalOf(e *entry, p steering.Peer) *rivalry {
	if e.rival == nil || e.rival.with != p || n.now > e.rival.last+ownerSilence {
		e.rival = &rivalry{with: p, since: n.now}
	}
	e.rival.last = n.now
	return e.rival
}

func (n *Node) whoHears(e *entry, h HeldFlow, holder steering.Peer) winner {
	r := n.rivalOf(e, holder)
	if n.now < r.since+settling {
		return nobodyYet
	}
	own := n.hearing(e.flow)
	switch ownHeard, theyHeard := own != r.own, h.Hearing != r.theirs; {
	case h.State == HalfOpen && h.Age <= n.now-r.countedAt+settling, // the client may have begun again since
		r.own == 0 || ownHeard && theyHeard || theyHeard && (r.theirs == 0 || h.Hearing == 0) || own == 0:
		r.own, r.theirs, r.countedAt = own, h.Hearing, n.now
	case ownHeard:
		return theOwner
	case theyHeard:
		return theHolder
	case h.Oldest && n.now >= r.since+clientsTurn:
		return theOwner
	}
	n.sendKeepalive(e)
	return nobodyYet
}

// rivals returns the tuples whose Hearing a holder is to list.
func (b *bucket) rivals(holder steering.Peer) (flows []steering.Flow) {
	for _, e := range b.entries {
		if e.rival != nil && e.rival.with == holder {
			flows = append(flows, e.flow)
		}
	}
	return flows
}

// hearingFor is the holder's side.
func (n *Node) hearingFor(e *entry, owner steering.Peer) Hearing {
	if n.now >= n.rivalOf(e, owner).since+holdersTurn {
		n.sendKeepalive(e)
	}
	return n.hearing(e.flow)
}

func (n *Node) sendKeepalive(e *entry) {
	if n.now >= e.askedAt+settling {
		e.askedAt = n.now
		n.do(SendKeepalive{e.flow})
	}
}
