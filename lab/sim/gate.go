package sim

import (
	"net/netip"
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/steering"
)

const maxHops = 32

// A gate is server/internal/kernel/datapath/bpf/gate.c and its hold.
type gate struct {
	host      *host
	buckets   []steering.Route
	flows     []steering.Route // by tuple
	records   map[steering.Slot]steering.Record
	held      map[steering.Slot][]packet // in the agent's memory
	notes     []handoff.Handshake
	awaited   map[steering.Bucket]time.Duration
	taken     map[steering.Bucket][]steering.Flow
	holders   map[steering.Bucket]handoff.CopyTo
	ended     map[steering.EndedKey]steering.Ended
	committed map[handoff.ID]bool // as a new agent found them
	undecided []steering.Flow
	owned     []bool // by bucket, at any time

	openings map[steering.Flow]steering.Opening
	reserved map[steering.Flow]time.Duration
	answered map[steering.Flow]*conn // whose SYN was, last
	kept     []steering.Opening
	past     []steering.OpeningKey
	acked    []steering.OpeningKey

	standIns handoff.StandIns // pinned beside it
	owed     handoff.Owed     // likewise

	leasedUntil, resetsUntil time.Duration
	toldOfDeath              bool
}

func (h *host) openGate() {
	h.gate = gate{
		host: h, buckets: make([]steering.Route, h.layout.Buckets), owned: make([]bool, h.layout.Buckets),
		flows: make([]steering.Route, len(h.tuples)), openings: map[steering.Flow]steering.Opening{},
		reserved: map[steering.Flow]time.Duration{}, answered: map[steering.Flow]*conn{},
		awaited: map[steering.Bucket]time.Duration{}, taken: map[steering.Bucket][]steering.Flow{}, committed: map[handoff.ID]bool{},
		holders: map[steering.Bucket]handoff.CopyTo{}, ended: map[steering.EndedKey]steering.Ended{},
		records: map[steering.Slot]steering.Record{}, held: map[steering.Slot][]packet{},
	}
}

// decide returns a tuple's route, and the record that it follows, if any.
func (g *gate) decide(t *tuple) (route steering.Route, r steering.Record, byFlow bool) {
	route = g.flows[t.index]
	if byFlow = route.Kind != steering.Unknown; !byFlow {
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
	case p.copy && g.mayBeLatecomer(p, route):
		if g.deliver(p, route); g.host.kernel.sight(p.conn.tuple).State == handoff.Open {
			g.host.activity[Latecomers]++
			g.notes = append(g.notes, handoff.Handshake{Flow: p.conn.flow, Cookie: true, At: g.host.now})
		}
	case side && g.host.kernel.sight(p.conn.tuple).State != handoff.Open:
	case p.copy && (route.Kind == steering.Unknown || route.Epoch >= p.epoch && !g.mayCatchUp(p, route, r)):
	case route.Kind == steering.Unknown:
		g.host.checkForwarding(p)
	case route.Kind == steering.Forward:
		g.forward(p, route.Peer, route.Epoch)
	case r.Phase == steering.Committed:
		g.forward(p, r.Peer.Addr, route.Epoch)
	case byFlow && p.syn && route.IsSealed(g.host.now):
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
	if g.isLaterClients(p.segment) || g.answersKept(p.segment) || g.answerLate(p.segment) {
		return
	}
	s, hasHolder := k.sockets[p.conn.index], route.Quiet && route.Peer.IsValid()
	fits := s != nil && s.state == handoff.Open && s.conn == p.conn && s.isn == p.isn
	if fits && !p.syn && !p.rst && (hasHolder || g.flows[p.conn.index].Kind != steering.Unknown) {
		s.heard++
	}
	if hasHolder && !p.syn && !fits && p.hops < maxHops {
		g.host.activity[Copies]++
		p.copy, p.epoch, p.refused = true, route.Epoch, !p.rst && k.refuses(p.segment)
		g.sendSideCopies(p, route)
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
	b := p.conn.bucket
	return route.Kind == steering.Forward && p.refused && g.host.now < g.awaited[b] && !slices.Contains(g.taken[b], p.conn.flow)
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
	case g.host.off, s.socketless && (!g.mayReset(s.conn.bucket) || g.mayHaveEnded(s.conn.tuple)):
		return false
	case s.syn && slices.Contains(g.undecided, s.conn.flow):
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
	if s.syn && !s.conn.isLeg() {
		g.noteOpening(s)
		g.notes = append(g.notes, handoff.Handshake{Flow: s.conn.flow, Cookie: s.conn.cookie, At: h.now})
	}
	if g.routes(s) {
		g.askForLease(h.fronts[int(h.now)%len(h.fronts)])
	}
	lets := g.lets(s)
	if h.tracing() {
		h.logf("%v   sends %v (fenced=%t)", h, s, !lets)
	}
	if lets {
		h.checkSent(s)
		h.toClient(s)
	}
}

func (g *gate) hearing(f steering.Flow) handoff.Hearing {
	if s := g.host.kernel.sockets[g.host.tupleOf(f).index]; s != nil && s.state == handoff.Open {
		return handoff.Hearing(s.id)<<16 + s.heard
	}
	return 0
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
