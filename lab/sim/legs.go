package sim

import (
	"net/netip"
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// Once it has accepted, a backend behaves as a client does, so its stream is judged by the same promises.
// It ends when it likes, before its client or after.

// egress has so few tuples for each bucket that dials collide, and run out of them.
type egress [][legRows]*tuple

const legRows = 3

func (egress) Rows(netip.Addr) int { return legRows }

func (e egress) Leg(b steering.Bucket, _ netip.AddrPort, row int) steering.Flow {
	return e[b][row].flow
}

func (t *tuple) isLeg() bool { return t.flow.Service != service }

func (w *weather) addLegs(c *clock) {
	if w.dials = oneOf(c, 0.3, 1); w.row == nil {
		w.tornVerdicts = oneOf(c, 0, 0, 0.2)
	}
}

func (w *world) addLegTuples() {
	w.legTuples = make(egress, w.layout.Buckets)
	for b := range steering.Bucket(w.layout.Buckets) {
		for row := range legRows {
			t := w.addTuple()
			for port := uint16(1024); !t.isLeg() || t.bucket != b; port++ {
				t.flow.Service = netip.AddrPortFrom(service.Addr().Next(), port)
				t.bucket = w.layout.Bucket(t.flow)
			}
			w.legTuples[b][row] = t
		}
	}
}

func legsOf(fds []*socket) (legs []handoff.Leg) {
	for _, s := range fds[1:] {
		legs = append(legs, handoff.Leg{Socket: s.id, Flow: s.conn.flow})
	}
	return legs
}

// client returns the connection for which g's legs were dialled. It may have ended.
func (g *group) client() *conn {
	c := g.members[0].socket.conn
	if c.isLeg() {
		return c.client
	}
	return c
}

// mayDial has the application ask for another leg, sooner or later, whatever is happening by then.
func (g *group) mayDial() {
	w := g.worker
	if w.dials == 0 || w.healed || !w.chance(w.dials) {
		return
	}
	w.later(w.between(0, oneOf(&w.clock, ms, 60*ms)*w.sloth*w.sloth), func() {
		if len(g.members) > 0 && len(g.members) < 3 && !g.suspended && w.link != nil {
			request := w.name()
			w.dialed[request] = g
			w.link.post(handoff.Dial{Worker: w.linkID(), Request: request, Socket: g.members[0].socket.id})
		}
	})
}

// A dial is a Connect, from its SYN until a worker has the socket.
type dial struct {
	agent *agent
	id    handoff.ID
	over  bool
}

func (a *agent) connectLeg(do handoff.Connect) {
	d, t := &dial{agent: a, id: do.ID}, a.tupleOf(do.Flow)
	a.background(0, nil, func() {
		if a.kernel.sight(t).State != handoff.NoSocket {
			d.fail("the tuple is in use here", true)
			return
		}
		c := &conn{world: a.world, tuple: t, number: len(a.conns) + 1, pace: a.between(10*ms, 150*ms) * a.sloth, done: true}
		a.conns = append(a.conns, c)
		s := a.kernel.open(c, a.name(), handoff.HalfOpen)
		s.dial, a.connecting[d.id] = d, s
		a.dup(s)
		s.send(true)
		a.later(oneOf(&a.clock, time.Second, handoff.ConnectTimeout), func() { d.fail("it timed out", false) })
	})
}

func (d *dial) fail(why string, taken bool) {
	if a := d.agent; !d.over {
		a.close(a.connecting[d.id])
		delete(a.connecting, d.id)
		d.end(handoff.Connected{Failed: reason.Socket.Because(why), Taken: taken})
	}
}

func (d *dial) end(c handoff.Connected) {
	c.ID, d.over = d.id, true
	d.agent.post(c)
}

// acceptLeg is the backend, which does not give up a connection for a SYN on its tuple.
func (c *conn) acceptLeg(syn segment) {
	d := c.sockets[0].dial
	if c.latest != nil && !c.latest.done {
		c.activity[Collisions]++
		d.agent.later(c.between(0, c.latency), func() { d.fail("the backend has the tuple in use", true) })
		return
	}
	c.latest, c.done, c.isn, c.written, c.servedAt = c, false, syn.isn, 1, c.now
	c.planEnd()
	c.tick()
}

func (a *agent) dialed(do handoff.Dialed) {
	s := a.connecting[do.ID]
	delete(a.connecting, do.ID)
	defer a.close(s)
	var fds []*socket
	switch {
	case do.Refused.Code == reason.Moving:
		a.activity[CrossedDials]++
	case !do.Refused.Given():
		if fds = append(fds, s); a.gate.buckets[s.conn.bucket].Kind != steering.Local {
			a.activity[StragglingDials]++
		}
	}
	a.links[do.Dial.Worker].tell(fds, func(w *worker) { w.takeLeg(do.Dial.Request, fds) })
}

func (w *worker) takeLeg(request uint64, fds []*socket) {
	g := w.dialed[request]
	delete(w.dialed, request)
	for _, s := range fds {
		if len(g.members) == 0 {
			w.link.post(handoff.Closed{Worker: w.linkID(), Socket: s.id})
			w.close(s)
			return
		}
		if g.asked || g.suspended {
			w.fail(WholeGroups, "%v got %v for a group that is being lent", w, s.conn)
		}
		client := g.client()
		s.dial, s.conn.client, client.legs = nil, client, append(client.legs, s.conn)
		w.activity[Legs]++
		g.hold(s).poll()
	}
	if w.chance(0.7) {
		g.mayDial()
	}
}

// checkWhole runs when a worker starts to serve g.
func (g *group) checkWhole() {
	w, client := g.worker, g.client()
	for _, c := range append([]*conn{client}, client.legs...) {
		i := slices.IndexFunc(g.members, func(h *holding) bool { return h.socket.conn == c })
		switch {
		case i < 0 && !c.dropped:
			w.fail(WholeGroups, "%v serves the group of %v without %v", w, client, c)
		case i < 0 || !c.isLeg() || g.members[i].socket.restoredBy != g.handoff:
		case i == 0:
			w.activity[LoneLegs]++
		default:
			w.activity[MovedLegs]++
		}
	}
}
