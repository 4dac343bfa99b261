package sim

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// This file is bpf/handoff/ended.h. A connection's number stands for both of its sequence numbers.

func (c *conn) lastAck() steering.LastAck { return steering.LastAck{Seq: uint32(c.number) << 20} }

// lastAck has forgotten one connection in four.
func (g *gate) lastAck(f steering.Flow) steering.LastAck {
	if s := g.host.kernel.sockets[g.host.tupleOf(f).index]; s != nil && s.state == handoff.TimeWait && s.conn.number%4 != 0 {
		return s.conn.lastAck()
	}
	return steering.LastAck{}
}

func (g *gate) keeps(e steering.Ended) bool { return g.host.now < g.ended[e.Key()].Until }

func (g *gate) knowsEnded(c *conn) bool {
	return g.keeps(steering.Ended{Flow: c.flow, LastAck: c.lastAck()})
}

func (g *gate) mayHaveEnded(t *tuple) bool { return g.keeps(steering.Ended{Flow: t.flow}) }

// answerLate reports whether the gate keeps seg from the kernel.
func (g *gate) answerLate(seg segment) bool {
	c := seg.conn
	if seg.syn || seg.rst || c.home == nil || seg.isn != c.home.isn || !g.knowsEnded(c) ||
		!seg.closed && g.host.kernel.sight(c.tuple).State == handoff.Open {
		return false
	}
	if seg.probe {
		g.egress(segment{conn: c, isn: seg.isn, endpoint: c.home.endpoint})
	}
	return true
}

func (g *gate) allEnded() []steering.Ended {
	return slices.SortedFunc(maps.Values(g.ended), func(a, b steering.Ended) int { return cmp.Or(a.Flow.Compare(b.Flow), cmp.Compare(a.Seq, b.Seq)) })
}
