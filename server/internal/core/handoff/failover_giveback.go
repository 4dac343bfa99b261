package handoff

import (
	"maps"
	"net/netip"
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// A gateway that has ceded a bucket asks for it back when it lists its stragglers,
// and meanwhile starts no follow-up. The owner obliges with an ordinary handoff,
// which moves only the connections that were made while the other was unheard.
//
// The holder's gate remembers its wish. If the owner's agent forgets, the holder
// reminds it in answer to each Recall, with a Held that answers no List.

const (
	// giveBackWeight bounds one such handoff.
	giveBackWeight = 128
	// A round goes on to another handoff only while it has moved fewer connections than this, and fewer handoffs than that wait for the store.
	giveBackConns, giveBackHandoffs = giveBackWeight / 2, 64
)

// givingBack goes in rounds, each of which tries a bucket once at most. Within one, a handoff follows the commit of the last.
type givingBack struct {
	buckets []*bucket
	next    time.Duration // round

	untried [][]*bucket // in this round, by the gateway that wants them
	turn    int         // among those, so that none waits for another's
	conns   int         // that this round has moved
	goesOn  bool

	gave, got progress
}

// progress has, for each other gateway, the last run of buckets that went back with no gap of giveBackTimeout.
type progress map[netip.Addr]struct{ first, last time.Duration }

func (p *progress) note(with netip.Addr, now time.Duration) {
	if *p == nil {
		*p = progress{}
	}
	run, known := (*p)[with]
	if !known || now >= run.last+giveBackTimeout {
		run.first = now
	}
	run.last = now
	(*p)[with] = run
}

// waitsFor reports whether b is still waited for. A run that began in its time extends that, but revives none that was given up.
func (p progress) waitsFor(b *bucket, with netip.Addr, now time.Duration) bool {
	if now < b.returnedBy {
		return true
	}
	run, known := p[with]
	return known && run.first < b.returnedBy && now < run.last+giveBackTimeout
}

// StandIns has, for each gateway, the ceded buckets that this one had only been keeping for it.
type StandIns map[netip.Addr][]steering.Bucket

// earlierOwners returns the gateways for which b's owner is standing in. A new agent
// knows only the one that gets its copies, or else those that the last agent noted as it began to cede.
func (b *bucket) earlierOwners() []steering.Peer {
	switch {
	case !b.holdersUnknown():
		return b.unlisted
	case b.route.Peer.IsValid():
		return []steering.Peer{{Addr: b.route.Peer}}
	}
	return b.keptFor
}

// noteStandIns must come before a cession's routes, which name no earlier owner. A restart would find a wish without its exception.
func (n *Node) noteStandIns() {
	all := StandIns{}
	for _, b := range n.met.inOrder() {
		for _, p := range b.keptFor {
			if b.ceded || b.route.Quiet {
				all[p.Addr] = append(all[p.Addr], b.id)
			}
		}
	}
	if len(all) > 0 || n.hasStandIns {
		n.hasStandIns = len(all) > 0
		n.do(NoteStandIns{all})
	}
}

// noteStandInsOf is for a handoff, whose routes name no earlier owner either. It leaves out a source
// that awaits latecomers, or a flood would cost every handoff a write.
func (n *Node) noteStandInsOf(parts []*bucket) {
	changed := false
	for _, b := range parts {
		if !b.route.Quiet || b.ceded {
			continue
		}
		owners := slices.DeleteFunc(slices.Clone(b.unlisted), func(p steering.Peer) bool { return p == b.awaiter })
		if !slices.Equal(owners, b.keptFor) {
			b.keptFor, changed = owners, true
		}
	}
	if changed {
		n.noteStandIns()
	}
}

func (n *Node) recallStandIns(all StandIns) {
	n.hasStandIns = len(all) > 0
	for _, addr := range slices.SortedFunc(maps.Keys(all), netip.Addr.Compare) {
		for _, id := range all[addr] {
			if b := n.bucket(id); b.ceded || b.route.Quiet {
				b.keptFor = append(b.keptFor, steering.Peer{Addr: addr})
			}
		}
	}
}

// wantsBack gives way to an earlier owner. If a gateway and its successor both return, the bucket is the first one's.
func (n *Node) wantsBack(b *bucket) bool {
	home := slices.ContainsFunc(b.keptFor, func(p steering.Peer) bool { return p.Addr == b.route.Peer })
	return b.ceded && !home && !n.admission.Draining && n.admission.Closed.Code != reason.NotServing
}

func (n *Node) awaitsReturn(b *bucket) bool {
	return n.wantsBack(b) && n.giving.got.waitsFor(b, b.route.Peer, n.now)
}

// askBack is for a bucket with no stragglers. The store no longer names this gateway as
// its holder, so an owner that has only now read that will send neither a List nor a Recall.
func (n *Node) askBack(b *bucket) {
	if len(b.entries) == 0 {
		b.nextTry = n.now + recallInterval
		n.send(steering.Peer{Addr: b.route.Peer}, 0, Held{Claim: b.claim(), Reclaim: true})
	}
}

func (n *Node) owe(b *bucket, to steering.Peer) {
	if b.owedTo.Addr.IsValid() {
		return // two past owners may want it
	}
	b.owedTo, b.returnedBy, b.aborts = to, n.now+giveBackTimeout, 0
	n.giving.buckets = append(n.giving.buckets, b)
}

// The claim may be old: after a wipe the owner raises its epochs, and tells nobody who has no stragglers.
func (n *Node) reminded(holder steering.Peer, c steering.Claim) {
	if uint32(c.Bucket) >= n.layout.Buckets {
		return
	}
	if b := n.bucket(c.Bucket); b.free() && c.Epoch <= b.route.Epoch && !slices.Contains(b.unlisted, holder) && !b.holdersUnknown() {
		n.owe(b, holder)
	}
}

func (n *Node) giveBack() {
	g := &n.giving
	if len(g.buckets) > 0 && n.now >= g.next {
		n.beginRound()
	}
	for g.goesOn && len(g.untried) > 0 {
		g.turn++
		i := g.turn % len(g.untried)
		start, rest := n.nextToGiveBack(g.untried[i])
		if g.untried[i] = rest; len(rest) == 0 {
			g.untried = slices.Delete(g.untried, i, i+1)
		}
		if len(start.Buckets) > 0 {
			g.goesOn = false
			start.apply(n)
		}
	}
}

func (n *Node) beginRound() {
	g := &n.giving
	g.buckets = slices.DeleteFunc(g.buckets, n.noLongerOwed)
	g.next, g.untried, g.conns, g.goesOn = n.now+retryInterval, nil, 0, true
	for _, b := range g.buckets {
		if b.intent.Epoch == 0 {
			n.intend(b, b.owedTo)
		}
		if !n.mayGoBack(b) {
			continue
		}
		if i := slices.IndexFunc(g.untried, func(others []*bucket) bool { return others[0].owedTo == b.owedTo }); i >= 0 {
			g.untried[i] = append(g.untried[i], b)
		} else {
			g.untried = append(g.untried, []*bucket{b})
		}
	}
}

func (n *Node) mayGoBack(b *bucket) bool {
	return n.owes(b) && b.intent.Target == b.owedTo && n.ready(b)
}

// nextToGiveBack makes one handoff from the first of some buckets that are owed to one gateway.
func (n *Node) nextToGiveBack(owed []*bucket) (start Start, rest []*bucket) {
	to, weight, room := owed[0].owedTo.Addr, 0, 0
	if !n.Barred(to).Given() {
		room = n.roomAt(to) - n.undecidedFor(to)
	}
	for ; len(owed) > 0 && weight < giveBackWeight; owed = owed[1:] {
		b := owed[0]
		if load := n.load(b); n.mayGoBack(b) && (load.Conns == 0 || room > 0) {
			room, weight = room-load.Conns, weight+load.Weight()
			start.Buckets, start.Patience = append(start.Buckets, b.id), max(start.Patience, min(b.aborts/2, 4))
			b.aborts++
		}
	}
	return start, owed
}

// noteGivenBack is for any handoff of buckets that has committed.
func (s *source) noteGivenBack(conns int) {
	if g := &s.giving; slices.ContainsFunc(s.parts, func(b *bucket) bool { return b.owedTo.Addr == s.peer.Addr }) {
		g.gave.note(s.peer.Addr, s.now)
		g.conns += conns
		g.goesOn = g.conns < giveBackConns && len(s.sources) < giveBackHandoffs
	}
}

// undecidedFor counts the connections that handoffs may be about to give a target.
func (n *Node) undecidedFor(target netip.Addr) (conns int) {
	for _, s := range n.sources {
		if s.peer.Addr == target && s.state < committed {
			conns += totalConns(s.reminder.Body.(Offer).Demand)
		}
	}
	return conns
}

func (n *Node) owes(b *bucket) bool {
	return b.owned() && n.giving.gave.waitsFor(b, b.owedTo.Addr, n.now)
}

func (n *Node) noLongerOwed(b *bucket) bool {
	if b.busy || n.owes(b) && !n.isDown(b.owedTo.Addr) {
		return false
	}
	if b.intent.Target == b.owedTo {
		n.withdrawIntent(b)
	}
	b.owedTo, b.aborts = steering.Peer{}, 0
	return true
}

// movers counts the connections that would go with b.
func (b *bucket) movers() (conns int) {
	for _, e := range b.entries {
		if e.isFirst() && !e.worker.stationary {
			conns++
		}
	}
	return conns
}
