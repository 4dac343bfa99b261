package handoff

import (
	"net/netip"
	"slices"

	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
)

var targetDown = reason.Unreachable.Because("the target is down")

func (l Liveness) apply(n *Node) {
	n.liveness = l
	n.partlyBack = slices.DeleteFunc(n.partlyBack, func(holder netip.Addr) bool { return !slices.Contains(l.Returning, holder) })
	n.cedesInParts = n.cedesInParts && l.Unsure
	for _, s := range slices.Clone(n.sources) {
		if n.isDown(s.peer.Addr) || l.Unsure && s.givesBuckets() && s.state == offering {
			s.abort(targetDown)
		}
	}
	// A reservation is not among the claims that a gateway expects, for it has used
	// up no epoch, and another target may have one just like it. So it must not
	// outlive the stored intent that announced it.
	for _, t := range slices.Clone(n.targets) {
		if t.state == reserved && t.getsBuckets() && slices.Contains(l.Missing, t.peer.Addr) {
			t.discard()
		}
	}
	for _, b := range n.split {
		n.strikeOff(b) // the copies may be of more use to another holder now
	}
}

func (n *Node) isDown(gateway netip.Addr) bool { return slices.Contains(n.liveness.Down, gateway) }

// Only a death ends a handoff whose outcome the other party has not heard.
// One that is unheard may come back and ask.
func (e Died) apply(n *Node) {
	sorted := slices.Sorted(slices.Values(e.Pending))
	pending := func(b *bucket) bool { _, is := slices.BinarySearch(sorted, b.id); return is }
	for _, s := range slices.Clone(n.sources) {
		if !slices.Contains(e.Peers, s.peer) {
			continue
		}
		if s.abort(targetDown); s.state == committed && !slices.ContainsFunc(s.parts, pending) {
			s.close()
		}
	}
	for _, t := range slices.Clone(n.targets) {
		if slices.Contains(e.Peers, t.peer) {
			t.discard()
		}
	}
	for _, b := range n.giving.buckets {
		if n.owes(b) && slices.Contains(e.Peers, b.owedTo) {
			b.returnedBy = 0 // or each new intent would have this gateway inherit b again
		}
	}
	for _, b := range n.split {
		n.strikeOff(b, e.Peers...)
		if !b.busy {
			n.forget(b, func(en *entry) bool {
				return en.state == away && slices.Contains(e.Peers, steering.Peer{Addr: en.route.Peer})
			})
		}
	}
}

// Parties returns the peers with which this gateway has unfinished handoffs.
func (n *Node) Parties() (peers []steering.Peer) {
	for _, s := range n.sources {
		peers = appendNew(peers, s.peer)
	}
	for _, t := range n.targets {
		if !t.finishes() {
			peers = appendNew(peers, t.peer)
		}
	}
	return peers
}

// Partners returns the peers that this gateway is waiting on: the other
// parties to its handoffs, the holders of its stragglers, and those to which it owes buckets.
func (n *Node) Partners() []steering.Peer {
	peers := n.Parties()
	for _, b := range n.giving.buckets {
		if n.owes(b) {
			peers = appendNew(peers, b.owedTo)
		}
	}
	for _, b := range n.split {
		for _, p := range b.unlisted {
			peers = appendNew(peers, p)
		}
		for _, e := range b.entries {
			if e.state == away {
				peers = appendNew(peers, steering.Peer{Addr: e.route.Peer})
			}
		}
	}
	return peers
}

func appendNew[T comparable](list []T, item T) []T {
	if slices.Contains(list, item) {
		return list
	}
	return append(list, item)
}
