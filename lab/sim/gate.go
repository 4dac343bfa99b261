package sim

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/steering"
)

const maxHops = 32

// A gate is server/internal/kernel/datapath/bpf/gate.c and its hold.
type gate struct {
	host    *host
	buckets []steering.Route
	flows   []steering.Route // by tuple
	records map[steering.Slot]steering.Record
	held    map[steering.Slot][]packet      // in the agent's memory
	births  map[steering.Flow]time.Duration // as the agents have noted them
	greeted map[greeting]time.Duration      // when each was first sent
	notes   []handoff.Handshake
	awaited map[steering.Bucket]handoff.AwaitLatecomers
	holders map[steering.Bucket]handoff.CopyTo
	owned   []bool // by bucket, at any time

	answered []*conn // by tuple: whose SYN was, last

	standIns handoff.StandIns // pinned beside it
	owed     handoff.Owed     // likewise

	leasedUntil, resetsUntil time.Duration
}

// A greeting is a SYN-ACK.
type greeting struct {
	conn *conn
	isn  uint64
}

func (h *host) openGate() {
	h.gate = gate{
		host: h, buckets: make([]steering.Route, h.layout.Buckets), owned: make([]bool, h.layout.Buckets),
		flows: make([]steering.Route, len(h.tuples)), answered: make([]*conn, len(h.tuples)),
		awaited: map[steering.Bucket]handoff.AwaitLatecomers{}, greeted: map[greeting]time.Duration{},
		holders: map[steering.Bucket]handoff.CopyTo{},
		records: map[steering.Slot]steering.Record{}, held: map[steering.Slot][]packet{}, births: map[steering.Flow]time.Duration{},
	}
}

// decide returns a tuple's route, and the record that it follows, if any.
func (g *gate) decide(t *tuple) (route steering.Route, r steering.Record, byFlow bool) {
	route = g.flows[t.index]
	if byFlow = route.Kind != steering.Unknown && route.Kind != steering.Quiet; !byFlow {
		route = g.buckets[t.bucket]
	}
	if route.Kind == steering.InHandoff {
		r = g.records[route.Slot]
	}
	return route, r, byFlow
}

func (g *gate) ingress(p packet) {
	route, r, byFlow := g.decide(p.conn.tuple)
	side := p.copy && p.hops == maxHops
	switch p.copy = p.copy && !byFlow; {
	case side && g.host.kernel.sight(p.conn.tuple).State != handoff.Open:
	case p.copy && g.mayBeLatecomer(p, route):
		if g.deliver(p, route); g.host.kernel.sight(p.conn.tuple).State == handoff.Open {
			g.host.activity[Latecomers]++
			g.notes = append(g.notes, handoff.Handshake{Flow: p.conn.flow, Cookie: true, At: g.host.now})
		}
	case p.copy && (route.Kind == steering.Unknown || route.Epoch >= p.epoch && !g.mayCatchUp(p, route, r)):
	case route.Kind == steering.Unknown:
		g.host.checkForwarding(p)
	case route.Kind == steering.Forward:
		g.forward(p, route.Peer, route.Epoch)
	case r.Phase == steering.Committed:
		g.forward(p, r.Peer.Addr, route.Epoch)
	case byFlow && p.syn && route.IsSealed(g.host.now):
	case byFlow && p.syn && route.IsSealedToOthers(g.host.now) && g.answered[p.conn.index] != p.conn:
	case route.Kind == steering.Local || r.Phase == steering.Aborted || r.Phase == steering.Active:
		if byFlow || p.copy || p.epoch <= route.Epoch {
			g.deliver(p, route)
		}
	case r.Phase != steering.Free && p.hops < maxHops && !g.host.agent.dead:
		p.hops, p.copy = p.hops+1, false
		g.held[route.Slot] = append(g.held[route.Slot], p)
		g.host.activity[HeldPackets]++
	}
}

func (g *gate) deliver(p packet, route steering.Route) {
	k := &g.host.kernel
	if route.Quiet && route.Peer.IsValid() && !p.syn && k.sight(p.conn.tuple).State != handoff.Open {
		g.host.activity[Copies]++
		g.sendSideCopies(p, route)
		if p.copy, p.epoch = true, route.Epoch; !p.rst && k.refuses(p.segment) {
			p.refusedBy = g.host.self.Addr
		}
		g.forward(p, route.Peer, route.Epoch)
	}
	k.receive(p.segment)
}

func (g *gate) sendSideCopies(p packet, route steering.Route) {
	p.copy, p.epoch, p.hops = true, route.Epoch, maxHops-1
	if all := g.holders[p.conn.bucket]; all.Epoch == route.Epoch {
		for _, holder := range without(slices.Clone(all.Holders), route.Peer) {
			g.host.activity[SideCopies]++
			g.forward(p, holder, route.Epoch)
		}
	}
}

func (g *gate) mayCatchUp(p packet, route steering.Route, r steering.Record) bool {
	passesOn := route.Kind == steering.Forward || r.Phase == steering.Committed
	return p.epoch != 0 && p.epoch < route.Epoch && (passesOn || g.host.kernel.sight(p.conn.tuple).State == handoff.Open)
}

func (g *gate) mayBeLatecomer(p packet, route steering.Route) bool {
	w := g.awaited[p.conn.bucket]
	return route.Kind == steering.Forward && p.refusedBy == route.Peer && p.epoch == route.Epoch && w.Epoch == route.Epoch && g.host.now < w.Until
}

func (g *gate) forward(p packet, to netip.Addr, epoch steering.Epoch) {
	if !p.copy {
		p.epoch = epoch
	}
	if p.hops++; p.hops <= maxHops {
		g.host.activity[ForwardedPackets]++
		g.host.tunnel(to, p)
	}
}

// routes reports whether the routes allow a segment out, whatever the lease.
func (g *gate) routes(s segment) bool {
	route, r, _ := g.decide(s.conn.tuple)
	switch {
	case g.host.off, s.rst && g.flows[s.conn.index].Kind == steering.Quiet, s.socketless && !g.mayReset(s.conn.bucket):
		return false
	case r.Phase == steering.Holding:
		return !s.syn
	}
	return route.Kind == steering.Local || r.Phase == steering.Aborted || r.Phase == steering.Active
}

// mayReset reports whether a tuple that has no connection here is known to have none anywhere.
func (g *gate) mayReset(b steering.Bucket) bool {
	route := g.buckets[b]
	phase := g.records[route.Slot].Phase
	here := route.Kind == steering.Local || route.Kind == steering.InHandoff && (phase == steering.Active || phase == steering.Aborted)
	return here && !route.Quiet && g.host.now < g.resetsUntil
}

func (g *gate) lets(s segment) bool { return g.routes(s) && (s.syn || g.leased()) }

func (g *gate) egress(s segment) {
	h := g.host
	if s.syn {
		g.answered[s.conn.index] = s.conn
		g.notes = append(g.notes, handoff.Handshake{Flow: s.conn.flow, Cookie: s.conn.cookie, At: h.now})
		g.greeted[greeting{s.conn, s.isn}] = cmp.Or(g.greeted[greeting{s.conn, s.isn}], h.now)
	}
	if g.routes(s) {
		g.askForLease(h.fronts[int(h.now)%len(h.fronts)])
	}
	lets := g.lets(s)
	if h.tracing() {
		h.logf("%v   sends %v (fenced=%t)", h, s, !lets)
	}
	if lets {
		s.conn.noteSent(s)
		h.checkSent(s)
		h.toClient(s)
	}
}

// birth asks the socket first, and then what the agents have noted.
func (g *gate) birth(f steering.Flow) time.Duration {
	if s := g.host.kernel.sockets[g.host.tupleOf(f).index]; s != nil && s.state == handoff.Open && s.born != 0 {
		return s.born
	}
	return g.births[f]
}

func (g *gate) setBucket(b steering.Bucket, r steering.Route) {
	g.buckets[b], g.owned[b] = r, g.owned[b] || r.Kind == steering.Local
}

func (g *gate) setPhase(slot steering.Slot, p steering.Phase) {
	r := g.records[slot]
	r.Phase = p
	g.setRecord(slot, r)
}

func (g *gate) setRecord(slot steering.Slot, r steering.Record) {
	g.records[slot] = r
	switch r.Phase {
	case steering.Holding, steering.Frozen, steering.Dormant:
		return
	case steering.Free:
		delete(g.records, slot)
	case steering.Committed, steering.Active:
		g.host.noteDecision(slot, r)
	}
	held := g.held[slot]
	delete(g.held, slot)
	for _, p := range held {
		g.ingress(p)
	}
}
