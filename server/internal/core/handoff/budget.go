package handoff

import "github.com/tidewater/relay/server/internal/core/reason"

// What handoffs may tie up on a gateway. A target refuses what it has no room
// for, and a source leaves it for a follow-up.

// spareLoans is how many more sockets the agent has descriptors for.
func (n *Node) spareLoans() int {
	spare := n.ration(n.maxLoans - len(n.dials))
	for _, s := range n.sources {
		spare -= s.loans.sockets()
	}
	for _, t := range n.targets {
		spare -= max(totalConns(t.demand), t.arriving.sockets()) + t.loans.sockets()
	}
	return spare
}

// ration cuts a bound to one while the agent is starved. Otherwise each new
// link would be asked for as many sockets as broke the last one.
func (n *Node) ration(bound int) int {
	if n.now < n.starvedUntil {
		return 1
	}
	return bound
}

// outgoingBytes is the size of the connections that undecided handoffs have borrowed.
func (n *Node) outgoingBytes() (total int) {
	for _, s := range n.sources {
		if s.state < committed {
			total += s.size
		}
	}
	return total
}

// incomingBytes is the size of the snapshots that are here, or may be on their way.
func (n *Node) incomingBytes() (total int) {
	for _, t := range n.targets {
		if t.state < active {
			total += t.size
		}
	}
	return total
}

func totalConns(demand []Demand) (total int) {
	for _, d := range demand {
		total += d.Conns
	}
	return total
}

// likelySize is the most that demand can bring, unless it is one big connection.
func likelySize(demand []Demand) int { return min(totalConns(demand)*maxSharedSize, maxSharedTotal) }

// Size is the bytes of p's snapshots.
func (p Prepare) Size() (total int) {
	for _, c := range p.Conns {
		total += len(c.Snapshot)
	}
	return total
}

// excess says what p needs beyond its reservation and cannot have, if anything.
func (t *target) excess(p Prepare) reason.Reason {
	switch {
	case t.incomingBytes()-t.size+p.Size() > maxIncomingBytes:
		return reason.Overload.Because("it has no memory for more snapshots")
	case t.getsBuckets() && t.flowRoutes+len(p.Stragglers) > maxFlowRoutes:
		return reason.Overload.Because("it has no room for more stragglers")
	}
	return reason.Reason{}
}
