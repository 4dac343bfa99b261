package handoff

import (
	"net/netip"
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/core/reason"
)

// Each Connect takes one of the agent's descriptors, for ten seconds if its backend is silent. A dial that finds
// no room waits in its backend's queue. It has no tuple yet, so its client is still free to move.
type dialQueues struct {
	connecting map[netip.AddrPort]int
	queues     []*dialQueue
}

type dialQueue struct {
	backend netip.AddrPort
	dials   []*queuedDial // oldest first
}

type queuedDial struct {
	dial
	group *group // nil once it has been answered
	until time.Duration
}

// waits are those of one group's dials. Most groups never have any.
type waits struct {
	dials []*queuedDial // for room
	line  line
}

func (g *group) waiting() *waits {
	if g.waits == nil {
		g.waits = &waits{}
	}
	return g.waits
}

func (g *group) queued() []*queuedDial {
	if g.waits == nil {
		return nil
	}
	return g.waits.dials
}

func (qs *dialQueues) count(backend netip.AddrPort, more int) {
	if qs.connecting == nil {
		qs.connecting = map[netip.AddrPort]int{}
	}
	if qs.connecting[backend] += more; qs.connecting[backend] == 0 {
		delete(qs.connecting, backend)
	}
}

// hasRoomToDial leaves half of the descriptors for a drain. Of the rest a backend may take no more
// than stay free, so silent ones leave room for the others, however many clients they have.
func (n *Node) hasRoomToDial(backend netip.AddrPort) bool {
	free := max(n.maxLoans/2, 1) - len(n.dials)
	return n.dialQueues.connecting[backend] < free && n.spareLoans() > 0
}

func (n *Node) queueDial(d dial, g *group) {
	q := find(n.dialQueues.queues, func(q *dialQueue) bool { return q.backend == d.Backend })
	if q == nil {
		q = &dialQueue{backend: d.Backend}
		n.dialQueues.queues = append(n.dialQueues.queues, q)
	}
	queued := &queuedDial{d, g, n.now + ConnectTimeout}
	q.dials, g.waiting().dials = append(q.dials, queued), append(g.queued(), queued)
}

func (d *queuedDial) leave() dial {
	d.group.waits.dials = remove(d.group.queued(), d)
	d.group = nil
	return d.dial
}

// advanceDials begins those that now have room, and answers those that have waited as long as a Connect may.
func (n *Node) advanceDials() {
	for _, q := range n.dialQueues.queues {
		for len(q.dials) > 0 && n.advanceDial(q.dials[0]) {
			q.dials[0], q.dials = nil, q.dials[1:]
		}
	}
	n.dialQueues.queues = slices.DeleteFunc(n.dialQueues.queues, func(q *dialQueue) bool { return len(q.dials) == 0 })
}

func (n *Node) advanceDial(d *queuedDial) (over bool) {
	switch {
	case d.group == nil:
	case n.hasRoomToDial(d.Backend):
		n.connect(d.leave())
	case n.now < d.until:
		return false
	case n.dialQueues.connecting[d.Backend] > 0:
		n.do(Dialed{Dial: d.leave().Dial, Refused: reason.Timeout.Becausef("%v has yet to answer earlier dials", d.Backend)})
	default:
		n.do(Dialed{Dial: d.leave().Dial, Refused: reason.Overload.Because("the agent is out of descriptors")})
	}
	return true
}

// withdrawDials is for a group that is about to be asked for. Its worker then gives those up, and would be sent legs that nobody wants.
func (n *Node) withdrawDials(g *group) {
	for len(g.queued()) > 0 {
		n.do(Dialed{Dial: g.queued()[0].leave().Dial, Refused: reason.Moving.Because("the connection is moving")})
	}
}
