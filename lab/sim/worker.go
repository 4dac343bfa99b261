package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// A worker follows docs/reference/worker-protocol.md, as the library does.
type worker struct {
	process
	pid       int
	capacity  int
	held      []*holding
	dialed    map[uint64]*group // that have had no answer
	link      *link             // nil while it has none
	retiring  bool
	beacon    string        // empty if it has none
	missedAt  time.Duration // when it last lost its link
	awayUntil time.Duration // it does not link again before
}

const ampleCapacity = 100

func (h *host) startWorker() {
	w := &worker{process: process{host: h}, pid: int(h.name()), capacity: ampleCapacity, missedAt: -time.Hour, dialed: map[uint64]*group{}}
	if h.chance(h.cramped) {
		w.capacity = 1 + h.dice.IntN(3)
	}
	if !h.chance(h.noBeacons) {
		w.beacon = w.String()
	}
	h.workers = append(h.workers, w)
	w.later(h.between(0, 2*ms), w.dial)
}

func (w *worker) String() string { return fmt.Sprintf("%v/pid%d", w.host, w.pid) }

// delay is how long the application takes to get round to something.
func (w *worker) delay() time.Duration {
	if w.chance(w.slowApps) {
		return w.between(0, 120*ms)
	}
	return w.between(0, 500*µs)
}

func (w *worker) dial() {
	a := w.agent
	if a.dead || w.now < w.awayUntil {
		w.later(w.between(5*ms, 40*ms), w.dial)
		return
	}
	l := &link{id: handoff.WorkerID(w.name()), worker: w, agent: a, up: pipe{reader: &a.process}, down: pipe{reader: &w.process}}
	w.link = l
	l.call(nil, func(a *agent) {
		a.links[l.id] = l
		a.step(handoff.Joined{Worker: l.id, Process: w.pid, Port: service.Port(), Capacity: w.capacity, Beacon: w.beacon})
	})
	for _, g := range w.groups() {
		g.report()
	}
	for _, g := range w.groups() {
		if p, fds := (handoff.Suspended{Loan: g.loan(), Adopted: g.adopted}), g.sockets(); g.suspended {
			l.call(fds, func(a *agent) { a.hearSuspended(p, fds) })
		}
	}
	l.post(handoff.Ready{Worker: l.id})
	if w.retiring {
		l.post(handoff.Retiring{Worker: l.id})
	}
}

func (w *worker) unlink() {
	w.link = nil
	clear(w.dialed)
	for _, g := range w.groups() {
		if g.asked = false; g.checking {
			g.dropAll()
		}
	}
	w.later(w.between(5*ms, 20*ms), w.dial)
}

func (w *worker) linkID() handoff.WorkerID {
	if w.link == nil {
		return 0
	}
	return w.link.id
}

func (w *worker) accept(s *socket) {
	w.dup(s)
	g := &group{worker: w}
	h := g.hold(s)
	g.report()
	h.poll()
	g.mayDial()
}

func (w *worker) groups() (all []*group) {
	for _, h := range w.held {
		if h == h.members[0] {
			all = append(all, h.group)
		}
	}
	return all
}

// group returns the one whose first socket has this name, if any.
func (w *worker) group(id handoff.SocketID) *group {
	if i := slices.IndexFunc(w.held, func(h *holding) bool { return h.members[0].socket.id == id }); i >= 0 {
		return w.held[i].group
	}
	return nil
}

func (w *worker) decline(loan handoff.Loan, why string) {
	w.say(handoff.Answered{Loan: loan, Declined: reason.Application.Because(why)})
}

func (w *worker) say(answer handoff.Answered) {
	w.link.answer(answer.Handoff, nil, func(*agent) (handoff.Answered, bool) { return answer, true })
}

func (w *worker) yield(loan handoff.Loan, mayKeep bool) {
	g := w.group(loan.Socket)
	if g == nil || g.suspended {
		w.decline(loan, "not held, or suspended")
		return
	}
	g.handoff, g.asked, g.mayKeep = loan.Handoff, true, mayKeep
	w.later(w.delay(), g.lend)
}

func (w *worker) adopt(loan handoff.Loan, fds []*socket, cargo []int) {
	if w.retiring || slices.ContainsFunc(w.held, func(h *holding) bool { return slices.Contains(fds, h.socket) }) {
		w.close(fds...)
		w.decline(loan, "retiring, or already held")
		return
	}
	g := &group{worker: w, handoff: loan.Handoff, suspended: true, checking: true, adopted: true}
	for i, s := range fds {
		g.hold(s).state = cargo[i]
	}
	w.later(w.delay(), g.vote)
}

func (w *worker) resume(v handoff.Verdict) {
	g := w.group(v.Socket)
	if g == nil || g.checking || g.handoff != v.Handoff {
		return
	}
	g.epoch, g.asked, g.suspended, g.adopted = max(g.epoch, v.Epoch), false, false, false
	g.checkStayed()
	g.checkWhole()
	for _, h := range g.members {
		w.checkServers(h.socket)
		h.poll()
	}
	g.mayDial()
}

func (w *worker) release(loan handoff.Loan) {
	if g := w.group(loan.Socket); g != nil && g.handoff == loan.Handoff {
		g.unplug()
		g.dropAll()
	}
}

func (w *worker) retire() {
	w.retiring = true
	w.link.post(handoff.Retiring{Worker: w.linkID()})
	w.leaveIfRetired()
}

func (w *worker) leaveIfRetired() {
	if w.retiring && len(w.held) == 0 && !w.dead {
		w.activity[Retirements]++
		w.stop()
	}
}

func (w *worker) stop() {
	w.logf("%v exits", w)
	for _, h := range w.held {
		h.socket.holdings = without(h.socket.holdings, h)
	}
	w.exit()
	w.link.cut()
	w.workers = without(w.workers, w)
}

// A holding is a worker's socket, and its application's state.
type holding struct {
	*group
	socket *socket
	state  int // how many bytes the application believes it has consumed

	polling, dropped bool
}

// A group is a client and its legs, or what is left of them.
type group struct {
	worker  *worker
	members []*holding

	handoff    handoff.ID
	epoch      steering.Epoch
	reportedTo *agent

	asked, suspended, checking, adopted, mayKeep, inPlace bool
}

func (g *group) hold(s *socket) *holding {
	h := &holding{group: g, socket: s}
	g.members, g.worker.held, s.holdings = append(g.members, h), append(g.worker.held, h), append(s.holdings, h)
	return h
}

func (g *group) sockets() (all []*socket) {
	for _, h := range g.members {
		all = append(all, h.socket)
	}
	return all
}

func (g *group) loan() handoff.Loan {
	return handoff.Loan{Handoff: g.handoff, Worker: g.worker.linkID(), Socket: g.members[0].socket.id}
}

func (g *group) report() {
	first := g.members[0].socket
	opened := handoff.Opened{Worker: g.worker.linkID(), Socket: first.id, Flow: first.conn.flow, Epoch: g.epoch, Legs: legsOf(g.sockets())}
	if first.conn.isLeg() {
		opened.Service = service
	}
	g.worker.link.call(nil, func(a *agent) {
		g.reportedTo = a
		a.step(opened)
	})
}

func (g *group) lend() {
	if !g.asked || len(g.members) == 0 {
		return
	}
	w, loan, fds := g.worker, g.loan(), g.sockets()
	g.asked = false
	if w.chance(w.declines) {
		w.decline(loan, "the application is keeping it")
		return
	}
	var cargo []int
	for _, h := range g.members {
		cargo = append(cargo, h.state)
	}
	w.mayTearLink()
	if g.suspended = true; g.lendInPlace(cargo) {
		return
	}
	w.link.answer(loan.Handoff, fds, func(a *agent) (handoff.Answered, bool) { return a.hearYielded(loan, fds, cargo) })
}

func (g *group) vote() {
	switch w := g.worker; {
	case len(g.members) == 0:
	case w.chance(w.declines):
		w.decline(g.loan(), "the state is bad")
		g.dropAll()
	default:
		g.checking = false
		w.mayTearLink()
		w.say(handoff.Answered{Loan: g.loan()})
	}
}

// mayTearLink is for a worker that has just come to wait for a verdict.
func (w *worker) mayTearLink() {
	if w.chance(w.tornLinks) {
		w.later(w.between(0, 2*w.latency), func() { w.link.cut() })
	}
}

func (g *group) dropAll() {
	for len(g.members) > 0 {
		g.members[0].drop()
	}
}

func (h *holding) drop() {
	w := h.worker
	w.held, h.socket.holdings, h.dropped = without(w.held, h), without(h.socket.holdings, h), true
	h.members = without(h.members, h)
	w.close(h.socket)
	w.leaveIfRetired()
}

func (h *holding) poll() {
	s := h.socket
	if !h.polling && !h.suspended && (s.state != handoff.Open || s.read < s.received || s.eof && !s.unsent.closed) {
		h.polling = true
		delay := h.worker.delay()
		if s.closed && h.worker.chance(h.worker.slowEnds) {
			if delay = h.worker.between(0, 900*ms); h.worker.chance(0.2) {
				h.worker.later(0, h.worker.loseLink)
			}
		}
		h.worker.later(delay, h.serve)
	}
}

// serve is the application, which echoes until either side has had enough.
func (h *holding) serve() {
	s, w := h.socket, h.worker
	if h.polling = false; h.suspended || h.dropped {
		return
	}
	if !s.broken {
		w.checkConsumed(h)
		h.state, s.read = s.received, s.received
	}
	if s.state != handoff.Open {
		w.link.post(handoff.Closed{Worker: w.linkID(), Socket: s.id})
		s.conn.dropped = true
		h.asked = h.asked && h != h.members[0] // the verdict would name a group that is no more
		h.drop()
		return
	}
	if quota := s.conn.serverQuota; !s.unsent.closed {
		s.write(writing{h.state, s.eof || quota != 0 && h.state >= quota})
	}
}
