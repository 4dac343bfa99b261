package sim

import (
	"slices"

	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// This file is bpf/handshake/openings.h and reserved.h. An Opening's Ack stands for its client.

func (g *gate) isLaterClients(s segment) bool {
	return s.syn && g.host.now < g.reserved[s.conn.flow] && g.answered[s.conn.flow] != s.conn
}

func (g *gate) noteOpening(s segment) {
	h := g.host
	g.answered[s.conn.flow] = s.conn
	if home := s.conn.home; home != nil && home.isn == s.isn {
		return // a late SYN has drawn a cookie that was used, which takesCookie leaves out too
	}
	if s.conn.home != nil && g.openings[s.conn.flow].Seq != uint32(s.isn) {
		s.conn.lateISNs = append(s.conn.lateISNs, uint32(s.isn))
	}
	client := slices.Index(h.greeted, s.conn)
	if client < 0 {
		client, h.greeted = len(h.greeted), append(h.greeted, s.conn)
	}
	g.openings[s.conn.flow] = steering.Opening{Flow: s.conn.flow, Terms: steering.Terms{Sent: h.now, Seq: uint32(s.isn), Ack: uint32(client)}}
}

func (g *gate) opening(f steering.Flow) (steering.Opening, bool) {
	o, known := g.openings[f]
	if slices.Contains(g.past, o.Key()) && !g.keepsOpening(o.Key()) {
		return steering.Opening{}, false
	}
	return o, known
}

func (g *gate) keepsOpening(key steering.OpeningKey) bool {
	return slices.ContainsFunc(g.kept, func(o steering.Opening) bool { return o.Key() == key })
}

func (g *gate) forgetOpening(key steering.OpeningKey) {
	if g.openings[key.Flow].Key() == key {
		delete(g.openings, key.Flow)
	}
	g.past = append(g.past, key)
	g.kept = slices.DeleteFunc(g.kept, func(o steering.Opening) bool { return o.Key() == key })
}

func (g *gate) answersKept(s segment) bool {
	key := steering.OpeningKey{Flow: s.conn.flow, Seq: uint32(s.isn)}
	if s.syn || s.rst || g.host.kernel.sight(s.conn.tuple).State == handoff.Open || !g.keepsOpening(key) {
		return false
	}
	g.acked = append(g.acked, key)
	return true
}

func (a *agent) keepOpening(o steering.Opening) {
	if i := slices.IndexFunc(a.gate.kept, func(k steering.Opening) bool { return k.Key() == o.Key() }); i >= 0 {
		a.gate.kept[i] = o
		return
	}
	a.activity[MovedHandshakes]++
	a.gate.kept = append(a.gate.kept, o)
	c := a.greeted[o.Ack]
	c.greeters = append(c.greeters, a.host)
}

func (a *agent) prompt(o steering.Opening) {
	switch c := a.greeted[o.Ack]; {
	case a.now >= a.gate.resetsUntil || !a.gate.lets(segment{conn: c}):
	case c.home != nil && c.home.isn != uint64(o.Seq) && !slices.Contains(c.lateISNs, o.Seq):
		a.fail(OneSender, "%v prompts %v, which has connected by another handshake", a.host, c)
	case !c.done && c.isn == uint64(o.Seq):
		c.send(false)
	}
}

func (a *agent) establish(e handoff.Establish) {
	made := snapshot{cargo: []int{0}, sockets: []socket{{conn: a.greeted[e.Opening.Ack], isn: uint64(e.Opening.Seq), state: handoff.Open}}}
	a.restore(handoff.Restore{Handoff: e.Handoff, Conns: []handoff.Conn{{Flow: e.Opening.Flow, Snapshot: a.pack(made)}}})
}

// noteFinished follows the activation of a socket that establish made.
func (h *host) noteFinished(id handoff.ID) {
	for _, c := range h.conns {
		was := c.home
		if c.moveHome(id); c.home == was {
			continue
		}
		if h.activity[FinishedHandshakes]++; was != nil {
			h.fail(ExactlyOnce, "%v has begun again on %v", c, h)
		}
	}
}
