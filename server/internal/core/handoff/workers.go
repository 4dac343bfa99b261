package handoff

import (
	"net/netip"
	"slices"

	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
)

type worker struct {
	id       WorkerID
	port     uint16
	beacon   string
	user     string
	vips     []netip.Addr
	bound    bool
	process  *process
	conns    int
	others   int // sockets that never move
	ready    bool
	retiring bool

	stationary bool
	abandons   bool // it has since the last Retry
	slowness   slowness

	polledAfter uint64 // the count of departures when it was last polled
	poll        ID     // of that poll, until it is answered
}

// A process has one descriptor limit, however many listeners it has.
type process struct {
	id   int
	room int
}

func (w *worker) count(conns int) {
	w.conns += conns
	w.process.room -= conns
}

func (w *worker) takes(port uint16) bool {
	return w.port == port && w.ready && !w.retiring && !w.stationary
}

func (n *Node) worker(id WorkerID) *worker {
	return find(n.workers, func(w *worker) bool { return w.id == id })
}

// roomiest returns the worker for service with the most room, or nil if none has any.
func (n *Node) roomiest(service netip.AddrPort) *worker {
	var best *worker
	for _, w := range n.workers {
		if n.serves(w, service) && w.process.room > 0 && (best == nil || n.prefers(w, best)) {
			best = w
		}
	}
	return best
}

// prefers puts a silent worker last. One that is stopped never fills, so it would get every handoff.
func (n *Node) prefers(w, other *worker) bool {
	if silent := n.now < w.slowness.silentUntil; silent != (n.now < other.slowness.silentUntil) {
		return !silent
	}
	return w.process.room > other.process.room
}

// A picker gives sockets to the roomiest workers in runs, because waking a
// worker costs more than adopting a socket does.
type picker struct {
	*Node
	runs []*run // one for each service
}

type run struct {
	service netip.AddrPort
	worker  *worker
	left    int
}

func (d *picker) next(service netip.AddrPort) *worker {
	r := find(d.runs, func(r *run) bool { return r.service == service && r.left > 0 && r.worker.process.room > 0 })
	if r == nil {
		w := d.roomiest(service)
		if w == nil {
			return nil
		}
		r = &run{service, w, adoptRun}
		d.runs = append(d.runs, r)
	}
	r.left--
	return r.worker
}

func (j Joined) apply(n *Node) {
	w := &worker{id: j.Worker, port: j.Port, beacon: j.Beacon, stationary: j.Stationary, process: &process{id: j.Process, room: j.Capacity}}
	w.user, w.vips, w.bound = j.User, j.VIPs, j.Bound
	if sibling := find(n.workers, func(o *worker) bool { return o.process.id == j.Process }); sibling != nil {
		w.process = sibling.process
	}
	n.workers = append(n.workers, w)
	n.distrustPolls()
}

func (r Ready) apply(n *Node) {
	if w := n.worker(r.Worker); w != nil {
		w.ready = true
	}
}

func (o Occupied) apply(n *Node) {
	if w := n.worker(o.Worker); w != nil {
		w.others += o.By
		w.process.room -= o.By
	}
}

func (l Left) apply(n *Node) {
	w := n.worker(l.Worker)
	if w == nil {
		return
	}
	if l.Starved {
		n.starvedUntil = n.now + starvedFor
	}
	if w.conns > 0 || slices.ContainsFunc(n.unplaced, func(s *unplacedReport) bool { return s.Worker == w.id }) {
		n.relinkBy = n.now + relinkTimeout
	}
	n.workers = remove(n.workers, w)
	n.distrustPolls()
	w.process.room += w.others // its next link reports them again
	n.suspended = slices.DeleteFunc(n.suspended, func(p Suspended) bool { return p.Worker == w.id })
	for _, b := range n.met {
		for _, e := range b.entries {
			if e.worker == w {
				n.become(e, unattended)
				e.unlinked = !w.stationary
			}
		}
	}
}

// Links keep no order between them, so two can report one flow: a worker's old
// link and its new one, both sides of a transfer, or the workers of a tuple's
// last connection and of its next. A report can also come after its connection
// has ended and its bucket has gone. One that has no place in the ledger waits
// unplaced, until it gets one or its socket is closed.
func (o Opened) apply(n *Node) {
	w := n.worker(o.Worker)
	switch {
	case w == nil:
	case w.port != o.Flow.Service.Port() || w.conns >= maxWorkerConns:
		n.dropped.Reports++
	case n.place(w, o):
	case len(n.unplaced) < maxUnplaced:
		n.unplaced = append(n.unplaced, &unplacedReport{Opened: o})
		n.keepForUnseen(o.Flow)
		if e := n.bucketOf(o.Flow).entry(o.Flow); e != nil && e.route.Kind == steering.Quiet {
			n.askKernel(o.Flow) // in case it is the tuple's next connection after all
		}
	default:
		n.dropped.Reports++
	}
}

// place reports whether the ledger has o, after adding it if there is room.
func (n *Node) place(w *worker, o Opened) bool {
	if e := n.sockets[o.Socket]; e != nil {
		return e.worker == w
	}
	b := n.bucketOf(o.Flow)
	e := b.entry(o.Flow)
	switch {
	case e == nil && b.owned():
		e = b.add(o.Flow)
	case e == nil || e.state == served || e.state == away:
		return false
	case e.route.Kind == steering.Quiet:
		return false // it has ended, and its client may still be owed silence
	case e.state == gone && e.route.Kind == steering.Local:
		// A late SYN cookie has opened it, and its bucket's owner still forwards it here.
	case e.state == gone && e.cookie != 0 && n.isFlushing(b):
		// Likewise, and the follow-up has yet to say that it has ended.
	case !e.live() && (!b.owned() || e.route.Kind == steering.InHandoff):
		return false // a handoff is saying that it has ended
	}
	if e.cookie != 0 { // a drain may have cut it short, not knowing that an earlier handshake had finished
		e.cookie = max(e.cookie, e.born+handshakeTimeout)
	}
	n.serve(e, w, o.Socket)
	e.epoch = max(e.epoch, o.Epoch)
	return true
}

func (n *Node) isFlushing(b *bucket) bool {
	s := n.sourceOf(b)
	return s != nil && s.followUp && s.state == flushing
}

type unplacedReport struct {
	Opened
	destroyed, looked bool // each is done once
}

// keepUnplaced is for a report that is about to lose its place. Its worker may still have bytes to read.
func (n *Node) keepUnplaced(e *entry) {
	if e.state == served && len(n.unplaced) < maxUnplaced {
		n.unplaced = append(n.unplaced, &unplacedReport{Opened: Opened{Worker: e.worker.id, Socket: e.socket, Flow: e.flow}})
	}
}

func (n *Node) placeReports() {
	n.unplaced = slices.DeleteFunc(n.unplaced, func(s *unplacedReport) bool {
		w := n.worker(s.Worker)
		if w == nil || n.place(w, s.Opened) {
			return true
		}
		switch b, e := n.bucketOf(s.Flow), n.bucketOf(s.Flow).entry(s.Flow); {
		case e == nil && b.route.Kind == steering.Forward && !s.destroyed:
			// A SYN cookie that came back too late made a socket which no packet will reach again.
			s.destroyed = true
			n.do(Destroy{[]steering.Flow{s.Flow}})
		case e != nil && e.route.Kind == steering.Quiet && !s.looked:
			s.looked = true
			n.askKernel(s.Flow)
		}
		return false
	})
}

func (n *Node) dropUnplaced(w WorkerID, socket SocketID) {
	n.unplaced = slices.DeleteFunc(n.unplaced, func(s *unplacedReport) bool { return s.Worker == w && s.Socket == socket })
}

func (c Closed) apply(n *Node) {
	n.dropUnplaced(c.Worker, c.Socket)
	e := n.sockets[c.Socket]
	if e == nil || e.worker.id != c.Worker {
		return
	}
	if e.pinned() && !e.bucket.owned() {
		n.endedHere++
	}
	n.become(e, unattended)
	e.passing = n.now + passingFor
	if e.lent {
		for _, s := range slices.Clone(n.sources) {
			Answered{Loan: Loan{s.id, c.Worker, c.Socket}, Declined: reason.Closed.Because("it was closed")}.apply(n)
		}
	}
}

func (a Answered) apply(n *Node) {
	if w := n.worker(a.Worker); w != nil {
		w.slowness.answered(a.Handoff, n.now)
	}
	if s := n.source(a.Handoff); s != nil {
		s.answered(a)
	} else if t := n.target(a.Handoff); t != nil {
		t.answered(a)
	} else if t := n.transfer(a.Handoff); t != nil {
		t.answered(a)
	} else if t := find(n.transfers, func(t *transfer) bool { return t.poll == a.Handoff }); t != nil {
		t.heard(a.Worker)
	} else if s := find(n.sources, func(s *source) bool { return s.poll != 0 && s.poll == a.Handoff }); s != nil {
		s.heard(a.Worker)
	} else if w := n.worker(a.Worker); w != nil && w.poll == a.Handoff {
		w.poll = 0
	}
}

// A loan is a handoff's hold on one entry. It keeps its own copy of the names,
// because the worker may close the socket or leave at any time.
type loan struct {
	Loan
	entry    *entry
	answered bool
	snapshot []byte
}

type loans []*loan

func (ls loans) unanswered(a Answered) *loan {
	return find(ls, func(l *loan) bool { return l.Loan == a.Loan && !l.answered })
}

func (ls loans) allAnswered() bool {
	return !slices.ContainsFunc(ls, func(l *loan) bool { return !l.answered })
}

func (ls loans) names() []Loan {
	names := make([]Loan, len(ls))
	for i, l := range ls {
		names[i] = l.Loan
	}
	return names
}

// giveBack ends the loans, and returns the verdicts for their workers.
func (ls loans) giveBack() []Verdict {
	verdicts := make([]Verdict, len(ls))
	for i, l := range ls {
		l.entry.lent = false
		verdicts[i] = Verdict{l.Loan, l.entry.epoch}
	}
	return verdicts
}

// where returns the loans for which test is true.
func (ls loans) where(test func(*loan) bool) loans {
	return slices.DeleteFunc(slices.Clone(ls), func(l *loan) bool { return !test(l) })
}
