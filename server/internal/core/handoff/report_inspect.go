package handoff

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"time"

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
	ByPort    map[uint16]int // the sockets that workers would hand off, legs too, for each takes room
	Obstacles map[steering.Flow]Obstacle
}

// An Obstacle says why a drain would wait for a connection.
type Obstacle struct {
	Why   reason.Reason
	Tried bool // it may be able to move, but did not last time
	// Declined says that it was tried, and that its own application would not hand it off.
	Declined bool
}

// MayHaveEnded reports whether its last try failed over a socket that has ended, here or at the target.
// If a later connection has that socket's tuple, it stays for as long as that one lives.
func (o Obstacle) MayHaveEnded() bool {
	return o.Tried && (o.Why.Code == reason.Closed || o.Why.Code == reason.Busy)
}

// LateToYield is why a connection stays whose worker is only slow, as in a burst.
var LateToYield = reason.Application.Because("its application did not yield in time")

// keepsDeclining needs a recent try. While the bucket's owner is away there is none, and an old answer proves nothing.
func (n *Node) keepsDeclining(e *entry) bool {
	byTarget := strings.HasPrefix(e.stays.Text, refusedByTarget(reason.Reason{}).Text)
	return e.stays.Code == reason.Application && e.stays != LateToYield && e.late == 0 && !byTarget && n.now < e.retry+time.Second
}

var sharesTuple = reason.Closed.Because("an earlier connection from its address and port has ended, and its application has yet to close that")

// Inventory is told which connections the workers and the kernel would keep from moving.
func (n *Node) Inventory(byWorkers map[SocketID]reason.Reason, byKernel map[steering.Flow]reason.Reason) Inventory {
	inv := Inventory{map[uint16]int{}, map[steering.Flow]Obstacle{}}
	for _, w := range n.workers {
		inv.ByPort[w.port] += w.taken
	}
	for _, e := range entriesOf(n.mayHaveObstacles(byWorkers, byKernel)) {
		if !e.isFirst() {
			continue
		}
		why := e.worker.immovable()
		for _, m := range e.group.members {
			why = cmp.Or(why, byWorkers[m.socket], byKernel[m.flow])
		}
		if why.Given() {
			inv.Obstacles[e.flow] = Obstacle{Why: why}
			inv.ByPort[e.worker.port] -= e.worker.roomTaken(len(e.group.members))
		} else if e.stays.Given() {
			inv.Obstacles[e.flow] = Obstacle{e.stays, true, n.keepsDeclining(e)}
		}
	}
	maps.DeleteFunc(inv.ByPort, func(_ uint16, room int) bool { return room == 0 })
	for _, o := range n.unplaced {
		switch {
		case inv.Obstacles[o.Flow].MayHaveEnded(): // this one waits for that one's place
		case n.isUnread(o):
			inv.Obstacles[o.Flow] = Obstacle{Why: notRead}
		case n.sockets[o.Socket] == nil:
			inv.Obstacles[o.Flow] = Obstacle{Why: sharesTuple}
		}
	}
	for _, f := range n.Unattended() {
		inv.Obstacles[f] = Obstacle{Why: Unattended}
	}
	return inv
}

// mayHaveObstacles spares a drain a look at every connection. A million take half a second, for which some would stay frozen.
func (n *Node) mayHaveObstacles(byWorkers map[SocketID]reason.Reason, byKernel map[steering.Flow]reason.Reason) []*bucket {
	if slices.ContainsFunc(n.workers, func(w *worker) bool { return w.conns > 0 && !w.yields() }) {
		return n.met.inOrder()
	}
	named := map[steering.Bucket]bool{}
	for socket := range byWorkers {
		if e := n.sockets[socket]; e != nil {
			named[e.bucket.id] = true
		}
	}
	for f := range byKernel {
		named[n.layout.Bucket(f)] = true
	}
	return slices.DeleteFunc(slices.Clone(n.met.inOrder()), func(b *bucket) bool { return b.tally.stayed == 0 && !named[b.id] })
}

// Unattended returns the sockets that no worker answers for, and that a drain would wait for.
// Where there is a worker, it leaves out those that are about to be accepted, or have just been closed.
func (n *Node) Unattended() (flows []steering.Flow) {
	for _, e := range n.watched {
		if e.state == unattended && !e.spent && (n.now >= e.passing || !n.hasWorker(e.service().Port())) {
			flows = append(flows, e.flow)
		}
	}
	return flows
}

// Passing returns those that Unattended leaves out for now. Each will soon be served or gone, or else be one of those.
func (n *Node) Passing() (flows []steering.Flow) {
	for _, e := range n.watched {
		if e.state == unattended && !e.spent && n.now < e.passing && n.hasWorker(e.service().Port()) {
			flows = append(flows, e.flow)
		}
	}
	return flows
}

func (n *Node) hasWorker(port uint16) bool {
	return slices.ContainsFunc(n.workers, func(w *worker) bool { return w.port == port })
}

// A FlowState is what one gateway knows of a flow.
type FlowState struct {
	OwnsBucket   bool
	Epoch        steering.Epoch   // of the bucket
	Moving       bool             // the bucket is in a handoff
	ForwardsTo   netip.Addr       // if the flow's packets go on to another gateway
	Process      int              // of the worker that holds it here, if one does
	StaysBecause reason.Reason    // if it is a straggler here
	Backends     []netip.AddrPort // of its legs
}

// FlowsOf returns those of a client's address that have a socket here.
func (n *Node) FlowsOf(client netip.Addr) (flows []steering.Flow) {
	for _, b := range n.met.inOrder() {
		for _, e := range b.entries {
			if e.flow.Client.Addr() == client && e.live() {
				flows = append(flows, e.flow)
			}
		}
	}
	return flows
}

// Where says what this gateway does with the packets of f.
func (n *Node) Where(f steering.Flow) FlowState {
	b := n.met.byID[n.layout.Bucket(f)]
	if b == nil {
		return FlowState{}
	}
	w := FlowState{OwnsBucket: b.owned(), Epoch: b.route.Epoch, Moving: b.route.Kind == steering.InHandoff}
	route := b.route
	if e := b.entry(f); e != nil {
		if e.route.Kind != steering.Unknown {
			route = e.route
		}
		if e.state == served {
			w.Process, w.Backends = e.worker.process.id, e.group.backendsOf(e)
		}
		if e.pinned() && !b.owned() {
			w.StaysBecause = n.blocker(e)
		}
	}
	w.Moving = w.Moving || route.Kind == steering.InHandoff
	if route.Kind == steering.Forward {
		w.ForwardsTo = route.Peer
	}
	return w
}

func (g *group) backendsOf(client *entry) (backends []netip.AddrPort) {
	if g != nil && g.members[0] == client {
		for _, leg := range g.members[1:] {
			backends = append(backends, leg.flow.Client)
		}
	}
	return backends
}

// Holder returns the worker that holds the socket of f, and its name for that. Both are zero if none does.
func (n *Node) Holder(f steering.Flow) (WorkerID, SocketID) {
	if e := n.bucketOf(f).entry(f); e != nil && e.state == served {
		return e.worker.id, e.socket
	}
	return 0, 0
}

// Unfinished returns the other party of each handoff that is not over, once each. It leaves out follow-ups
// to an owner that is answering: they come and go for as long as a straggler is stuck, through no fault of that owner's.
func (n *Node) Unfinished() (peers []netip.Addr) {
	for _, s := range n.sources {
		if s.relieved {
			continue
		}
		if s.turn == ordered || s.state == committed && s.repeated || s.state != closing && n.now > s.parts[0].heardUntil {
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
