package handoff

import (
	"net/netip"
	"slices"

	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// Room returns how many more connections the workers can take, for each port
// that they serve. Ports that share a process share its room.
func (n *Node) Room() map[uint16]int {
	room := map[uint16]int{}
	for _, w := range n.workers {
		if w.takes(w.port) {
			room[w.port] += max(w.process.room, 0)
		}
	}
	return room
}

// An Inventory is what a drain would have to move.
type Inventory struct {
	ByPort     map[uint16]int        // the connections that workers would hand off
	Stuck      map[reason.Reason]int // those of them that did not move last time, by the reason
	Immovable  map[reason.Reason]int // the others, whose workers are asked for none
	Unattended int                   // sockets that no worker answers for, and that a drain would wait for
}

// Inventory goes through every connection.
func (n *Node) Inventory() Inventory {
	inv := Inventory{ByPort: map[uint16]int{}, Stuck: map[reason.Reason]int{}, Immovable: map[reason.Reason]int{}}
	for _, w := range n.workers {
		if w.conns > 0 && !w.yields() {
			inv.Immovable[w.immovable()] += w.conns
		}
	}
	for _, e := range n.sockets {
		if !e.worker.yields() {
			continue
		}
		inv.ByPort[e.flow.Service.Port()]++
		if e.stays.Given() {
			inv.Stuck[e.stays]++
		}
	}
	for _, e := range n.watched {
		if e.state == unattended && !e.spent && n.now >= e.passing {
			inv.Unattended++
		}
	}
	return inv
}

// A FlowState is what one gateway knows of a flow.
type FlowState struct {
	OwnsBucket   bool
	Epoch        steering.Epoch // of the bucket
	Moving       bool           // the bucket is in a handoff
	ForwardsTo   netip.Addr     // if the flow's packets go on to another gateway
	Process      int            // of the worker that holds it here, if one does
	StaysBecause reason.Reason  // if it is a straggler here
}

// Where says what this gateway does with the packets of f.
func (n *Node) Where(f steering.Flow) FlowState {
	i, known := n.search(n.layout.Bucket(f))
	if !known {
		return FlowState{}
	}
	b := n.met[i]
	w := FlowState{OwnsBucket: b.owned(), Epoch: b.route.Epoch, Moving: b.route.Kind == steering.InHandoff}
	route := b.route
	if e := b.entry(f); e != nil {
		if e.route.Kind != steering.Unknown && e.route.Kind != steering.Quiet {
			route = e.route
		}
		if e.state == served {
			w.Process = e.worker.process.id
		}
		if e.pinned() && !b.owned() {
			w.StaysBecause = e.blocker()
		}
	}
	w.Moving = w.Moving || route.Kind == steering.InHandoff
	if route.Kind == steering.Forward {
		w.ForwardsTo = route.Peer
	}
	return w
}

// Unfinished returns the other party of each handoff that is not over, once each. It leaves out follow-ups
// to an owner that is answering: they come and go for as long as a straggler is stuck, through no fault of that owner's.
func (n *Node) Unfinished() (peers []netip.Addr) {
	for _, s := range n.sources {
		if s.relieved {
			continue
		}
		if !s.followUp || s.state == committed && s.repeated || s.state != closing && n.now > s.parts[0].heardUntil {
			peers = append(peers, s.peer.Addr)
		}
	}
	for _, t := range n.targets {
		peers = append(peers, t.peer.Addr)
	}
	slices.SortFunc(peers, netip.Addr.Compare)
	return slices.Compact(peers)
}

// Away sorts those of the buckets that this gateway forwards by where they go.
func (n *Node) Away(ids []steering.Bucket) map[netip.Addr][]steering.Bucket {
	away := map[netip.Addr][]steering.Bucket{}
	for _, id := range ids {
		if r := n.bucket(id).route; r.Kind == steering.Forward {
			away[r.Peer] = append(away[r.Peer], id)
		}
	}
	return away
}
