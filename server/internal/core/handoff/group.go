package handoff

import (
	"cmp"
	"net/netip"
	"slices"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// A group is what moves: a client and its legs, or what is left of them. Its sockets are in one
// bucket and one worker. Every served entry is in a group, and a loan is always of a whole one.
type group struct {
	members
	first   [1]*entry      // room for those, until it has a leg
	dials   int            // that are under way
	waits   *waits         // nil until a dial has had to
	service netip.AddrPort // its client's
}

// members are in their worker's order. The slice is never written to, so a loan can keep it.
type members []*entry

func (ms members) flows() []steering.Flow {
	flows := make([]steering.Flow, len(ms))
	for i, e := range ms {
		flows[i] = e.flow
	}
	return flows
}

func (ms members) setLent(lent bool) {
	for _, e := range ms {
		e.lent = lent
	}
}

// raiseEpoch gives them all one that is above floor, and that none has had.
func (ms members) raiseEpoch(floor steering.Epoch) {
	for _, e := range ms {
		floor = max(floor, e.epoch)
	}
	for _, e := range ms {
		e.epoch = floor + 1
	}
}

// isFirst reports whether e stands for a group.
func (e *entry) isFirst() bool { return e.state == served && e.group.members[0] == e }

// service says which workers may have e. A leg's own port says nothing.
func (e *entry) service() netip.AddrPort {
	if e.group == nil {
		return e.flow.Service
	}
	return e.group.service
}

func (e *entry) kind() kind {
	k := kind{service: e.service(), hasLegs: e.service() != e.flow.Service || e.group != nil && len(e.group.members) > 1}
	if w := e.worker; w != nil && !w.former {
		k.bound, k.wildcard = w.bound, w.wildcard
	}
	return k
}

// report returns g as its worker would report it.
func (g *group) report() Opened {
	first := g.members[0]
	o := Opened{Worker: first.worker.id, Socket: first.socket, Flow: first.flow}
	for _, e := range g.members[1:] {
		o.Legs = append(o.Legs, Leg{e.socket, e.flow})
	}
	if g.service != first.flow.Service {
		o.Service = g.service
	}
	return o
}

func (o Opened) service() netip.AddrPort { return cmp.Or(o.Service, o.Flow.Service) }

func (o Opened) kind() kind {
	return kind{service: o.service(), hasLegs: o.service() != o.Flow.Service || len(o.Legs) > 0}
}

func (o Opened) sockets() []Leg { return append([]Leg{{o.Socket, o.Flow}}, o.Legs...) }

// without returns what is left of o once a socket is closed. If nothing is, its Socket is zero.
func (o Opened) without(socket SocketID) Opened {
	rest := slices.DeleteFunc(o.sockets(), func(s Leg) bool { return s.Socket == socket })
	if len(rest) == 0 {
		return Opened{}
	}
	o.Service = o.service()
	o.Socket, o.Flow, o.Legs = rest[0].Socket, rest[0].Flow, rest[1:]
	return o
}

// isGroup reports whether o's sockets could be one.
func (l *ledger) isGroup(o Opened) bool {
	for i, leg := range o.Legs {
		repeats := func(s Leg) bool { return s.Socket == leg.Socket || s.Flow == leg.Flow }
		if i == MaxLegs || l.bucketOf(leg.Flow) != l.bucketOf(o.Flow) || slices.ContainsFunc(o.sockets()[:i+1], repeats) {
			return false
		}
	}
	return true
}

// Flows returns those of the whole group.
func (c Conn) Flows() []steering.Flow { return append([]steering.Flow{c.Flow}, c.Legs...) }

// serve gives w the group that o reports. It is the only way to make one.
func (l *ledger) serve(ms members, w *worker, o Opened) {
	g := &ms[0].founded
	if ms[0].group != nil { // that may be in use still, by legs or dials
		g = new(group)
	}
	g.service = o.service()
	l.join(g, ms[0], w, o.Socket)
	for i, leg := range o.Legs {
		l.join(g, ms[1+i], w, leg.Socket)
	}
}

func (l *ledger) join(g *group, e *entry, w *worker, socket SocketID) {
	l.become(e, served)
	e.group, e.socket, e.worker, e.since, e.closing = g, socket, w, l.now, false
	l.sockets[socket] = e
	w.count(len(g.members), len(g.members)+1)
	if g.first[0] == nil {
		g.first[0], g.members = e, g.first[:]
	} else if g.members = append(slices.Clip(g.members), e); len(g.members) > 1 {
		l.legs++
	}
}

// quit undoes join. The rest go on as a group.
func (l *ledger) quit(e *entry) {
	if g := e.group; len(g.members) == 1 {
		g.members = nil
	} else {
		g.members = remove(slices.Clone(g.members), e)
		l.legs--
	}
	delete(l.sockets, e.socket)
	e.worker.count(len(e.group.members)+1, len(e.group.members))
	e.socket, e.worker = 0, nil
}
