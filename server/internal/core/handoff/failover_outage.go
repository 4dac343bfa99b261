package handoff

import "time"

const (
	// maxExcuse, with the 15 s that a worker allows a handshake, is within what a drain waits.
	maxExcuse = 15 * time.Second
	// outageGap is the longest wait between two Unleased of one outage.
	outageGap = 3 * time.Second
)

// Unleased says that the gate has no lease, so it sends clients nothing. Repeat it with each Tick.
type Unleased struct{}

// An outage is the latest time for which the gate had no lease.
type outage struct{ began, ended time.Duration }

func (Unleased) apply(n *Node) {
	if n.outage.ended == 0 || n.now > n.outage.ended+outageGap {
		n.outage.began = n.now
	}
	n.outage.ended = n.now
}

// excused reports whether e's client may be silent because of the outage. TCP doubles
// its wait at each try, so the next may come as long again after the outage has ended.
func (n *Node) excused(e *entry) bool {
	o := n.outage
	return o.ended != 0 && e.born <= o.ended && n.now <= o.ended+min(o.ended-o.began, maxExcuse)
}
