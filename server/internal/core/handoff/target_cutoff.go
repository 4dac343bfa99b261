package handoff

import (
	"net/netip"
	"time"

	"github.com/tidewater/relay/server/internal/core/reason"
)

// An application may find only after the commit that it cannot carry on with a connection. The source
// must hear of that, or its drain would go on to cut off the rest, and succeed. It asks before it
// ends. So that it asks sooner, its next offer of buckets is refused.

// A cutOff is the latest such loss among the connections from one gateway.
type cutOff struct {
	source netip.Addr
	at     time.Duration
	why    reason.Reason
	told   bool
}

func (n *Node) cutOffFrom(source netip.Addr) *cutOff {
	return find(n.cutOffs, func(c *cutOff) bool { return c.source == source })
}

func (w *worker) failedToResume() reason.Reason {
	return reason.CutOff.Becausef("the server on port %d (process %d) could not carry on with connections that had moved to it", w.port, w.process.id)
}

func (n *Node) noteCutOff(source netip.Addr, at time.Duration, why reason.Reason) {
	if last := n.cutOffFrom(source); last == nil || last.at <= at {
		n.cutOffs = append(remove(n.cutOffs, last), &cutOff{source: source, at: at, why: why})
	}
}

// Its source is unknown, so it is noted as this gateway's own, and every source is told.
func (a AbandonedEarlier) apply(n *Node) {
	if w := n.worker(a.Worker); w != nil {
		n.noteCutOff(n.self.Addr, n.now-a.Ago, w.failedToResume())
	}
}

// untoldCutOff returns each loss once. No drain would hear the answer to a follow-up.
func (n *Node) untoldCutOff(source netip.Addr, o Offer) (why reason.Reason) {
	if c := n.cutOffFrom(source); c != nil && !c.told && !o.FollowUp {
		why, c.told = c.why, true
	}
	return why
}

// LastCutOff says why a connection from that gateway last ended on arriving, if one has, and when.
func (n *Node) LastCutOff(source netip.Addr) (why reason.Reason, at time.Duration) {
	for _, c := range n.cutOffs {
		if (c.source == source || c.source == n.self.Addr) && (!why.Given() || c.at > at) {
			why, at = c.why, c.at
		}
	}
	return why, at
}
