package handoff

import (
	"net/netip"
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/core/reason"
)

// What nobody has asked for must not repeat a move that cut clients off. So a target that has is barred, until
// an operator tries again, or the workers of that port have all been replaced. A server that exits is replaced by
// itself, so that works only once.

// barInterval is how often a barred target is asked who its workers are.
const barInterval = 2 * time.Second

type bar struct {
	target  netip.Addr
	why     reason.Reason // zero once it is lifted
	again   bool          // it has been lifted before
	ports   []uint16      // on which clients were lost, as far as is known
	seen    bool
	workers []Beacon // when it was first seen
	askAt   time.Duration
}

func (n *Node) barOf(target netip.Addr) *bar {
	return find(n.bars, func(b *bar) bool { return b.target == target })
}

func (n *Node) bar(target netip.Addr, why reason.Reason) {
	if b := n.barOf(target); b == nil {
		n.bars = append(n.bars, &bar{target: target, why: why})
	} else if !b.why.Given() {
		*b = bar{target: target, why: why, again: true}
	}
}

func (e Blame) apply(n *Node) { n.bar(e.Target, e.Why) }

func (n *Node) liftBars() {
	n.bars = nil
	for _, a := range n.accounts {
		a.forgiven = a.closed
	}
}

// Barred says why nothing may move to a gateway unasked, if that is so.
func (n *Node) Barred(target netip.Addr) reason.Reason {
	if b := n.barOf(target); b != nil {
		return b.why
	}
	return reason.Reason{}
}

// Bars returns Barred for each gateway that is.
func (n *Node) Bars() map[netip.Addr]reason.Reason {
	all := map[netip.Addr]reason.Reason{}
	for _, b := range n.bars {
		if b.why.Given() {
			all[b.target] = b.why
		}
	}
	return all
}

func (b *bar) isWatching() bool { return b != nil && b.why.Given() && !b.again }

func (b *bar) addPort(port uint16) {
	if b != nil && !slices.Contains(b.ports, port) {
		b.ports = append(b.ports, port)
	}
}

func (n *Node) tendBars() {
	for _, b := range n.bars {
		if b.isWatching() && n.now >= b.askAt && !n.isDown(b.target) {
			b.askAt = n.now + barInterval
			n.do(Ask{b.target, n.Questions(b.target)})
		}
	}
}

func (n *Node) reviewBar(e Stated) {
	b := n.barOf(e.Target)
	switch {
	case !b.isWatching() || len(e.Workers) == 0:
	case !b.seen:
		b.seen, b.workers = true, e.Workers
	case b.isReplacedBy(e.Workers):
		b.why = reason.Reason{}
		a := n.accountWith(b.target)
		a.ports, a.ended, a.rest, a.restUntil = nil, 0, 0, 0
		a.distrust()
	}
}

// isReplacedBy reports whether each port that lost clients has workers, and only new ones. If those ports are not known, all must.
func (b *bar) isReplacedBy(workers []Beacon) bool {
	for _, port := range b.ports {
		if !slices.ContainsFunc(workers, func(w Beacon) bool { return w.Port == port }) {
			return false
		}
	}
	return !slices.ContainsFunc(workers, func(w Beacon) bool {
		return (len(b.ports) == 0 || slices.Contains(b.ports, w.Port)) && slices.Contains(b.workers, w)
	})
}
