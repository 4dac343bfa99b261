package handoff

import (
	"slices"

	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// The gate has only so many routes for single flows, and a write past that would end the agent.
// So whatever gives a flow its first route asks hasRoom before it changes anything. Without room,
// a handoff is refused, a holder's list waits, and a cession goes in parts (failover_cede.go).

var (
	tooManyStragglers   = reason.Overload.Because("too many stragglers are waiting")
	noRoomForStragglers = reason.Overload.Because("it has no room for more stragglers")
)

// RouteBounds are the size of the gate's map of flows, and the margin that each kind of work leaves for the next.
type RouteBounds struct{ Map, Margin int }

// A reach is how many margins some work must leave. Routes are freed only by way of the later kinds,
// so with one bound for all, two full gateways that hold each other's stragglers would wait for ever.
type reach int

const (
	forStragglers reach = 2 // a handoff or a cession that would leave new ones
	forLists      reach = 1 // without which they cannot follow their buckets, or get them back
	wholeMap      reach = 0 // a reunion, or work whose packets are held already
)

// hasRoom reports whether so many more flows can have routes.
func (n *Node) hasRoom(routes int, r reach) bool { return routes == 0 || routes <= n.spareRoutes(r) }

func (n *Node) spareRoutes(r reach) int {
	return n.routeBounds.Map - int(r)*n.routeBounds.Margin - n.flowRoutes - n.promisedRoutes()
}

// promisedRoutes counts the sockets that are on their way out or in. Each needs a route if it stays behind, and cannot wait for one.
func (n *Node) promisedRoutes() (routes int) {
	for _, s := range n.sources {
		if s.givesBuckets() && (s.state == dumping || s.state == voting) {
			routes += s.loans.sockets()
		}
	}
	for _, t := range n.targets {
		if t.getsBuckets() && t.state > reserved && t.state < active {
			routes += unrouted(t.parts, (*entry).isHereOrLent)
		}
	}
	return routes
}

func (e *entry) isHereOrLent() bool { return e.live() || e.lent }

// unrouted counts the entries of parts that match, and have no route yet.
func unrouted(parts []*bucket, match func(*entry) bool) (count int) {
	for _, b := range parts {
		for _, e := range b.entries {
			if e.route.Kind == steering.Unknown && !e.unforwarded && match(e) {
				count++
			}
		}
	}
	return count
}

// routesFor counts the flows that have no route yet.
func (n *Node) routesFor(flows ...steering.Flow) (count int) {
	for _, f := range flows {
		if e := n.bucketOf(f).entry(f); e == nil || e.route.Kind == steering.Unknown {
			count++
		}
	}
	return count
}

// A reunion is a handoff that gives a bucket back, or brings it to its stragglers. That is how both sides
// come to drop their routes, so it may begin however many they have.

func (s *source) hasRoomToBegin() bool {
	isHeld := func(e *entry) bool { return e.heldBy(s.peer.Addr) }
	reunites := func(b *bucket) bool { return b.owedTo == s.peer || slices.ContainsFunc(b.entries, isHeld) }
	return s.hasRoom(1, forStragglers) || slices.ContainsFunc(s.parts, reunites)
}

func (b *bucket) awaitsReunion() bool { return b.ceded || b.tally.pinned > 0 }

// hasRoomToPin is asked once the ledger has every flow. Any of them may stay behind.
func (s *source) hasRoomToPin() bool {
	return s.hasRoom(unrouted(s.parts, (*entry).isHereOrLent), wholeMap)
}

func (n *Node) hasRoomToAdmit(o Offer) bool {
	reunites := func(c steering.Claim) bool { return n.bucket(c.Bucket).awaitsReunion() }
	return o.FollowUp || n.hasRoom(1, forStragglers) || slices.ContainsFunc(o.Claims, reunites)
}

// hasRoomToInstall counts the connections too, since one that is refused becomes a straggler.
func (t *target) hasRoomToInstall(p Prepare) bool {
	if t.hasRoom(p.sockets()+len(p.Stragglers), forStragglers) { // as nearly always, so no flow need be looked up
		return true
	}
	routes := 0
	for _, c := range p.Conns {
		routes += t.routesFor(c.Flows()...)
	}
	if !t.getsBuckets() {
		return t.hasRoom(routes, wholeMap)
	}
	for _, s := range p.Stragglers {
		if s.Holder != t.self.Addr {
			routes += t.routesFor(s.Flow)
		}
	}
	if slices.ContainsFunc(t.parts, (*bucket).awaitsReunion) {
		return t.hasRoom(routes, wholeMap)
	}
	return t.hasRoom(routes, forStragglers)
}
