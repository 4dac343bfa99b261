package handoff

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// An application may find only after the commit that it cannot carry on with a connection. So whoever gives it some,
// a source or a retiring worker, keeps a record of them until it knows what came of that. Only a worker's word takes
// a connection up, and no timer does. It is then watched for a trial, in which its server may yet end it, or exit.
//
//	receipts.go            what a target sees of its arrivals
//	receipts_statement.go  what it says when it is asked
//	receipts_records.go    the giver asks, and judges the answers
//	receipts_turnover.go   whether a server has ended more than is usual
//	receipts_window.go     how many may move meanwhile
//	receipts_bar.go        who has cut clients off

const (
	// trialTime is how long connections are watched once they have all been taken up.
	trialTime = time.Second
	// LongestTrial takes its place if some handlers only wait. One that is busy looking up its session looks the same.
	LongestTrial = 3 * time.Second
	// ResumePatience is how long a move waits for connections whose fate cannot fail it.
	ResumePatience = 10 * time.Second
	// maxReceiptPause is the longest wait before a worker that has yet to take some up is asked again.
	maxReceiptPause = 50 * time.Millisecond
	// receiptMemory is how long either side remembers connections that nothing settles.
	receiptMemory = 2 * time.Minute
)

// deliveries are a Node's, as a target.
type deliveries struct {
	byID      map[ID]*delivery
	bySocket  map[SocketID]*share // until it is counted as lost
	all       []*delivery
	takingUp  []*delivery
	nextSweep time.Duration
}

// A delivery is the connections that one handoff or transfer has given to this gateway's workers.
type delivery struct {
	id        ID
	source    steering.Peer // zero for a transfer
	noReceipt bool          // its giver only asks
	at        time.Duration
	shares    []*share
	why       reason.Reason // the first ended

	takenUp  bool
	trial    time.Duration
	until    time.Duration // the end of that
	forgetAt time.Duration
}

// A share is one worker's part of a delivery.
type share struct {
	Count
	delivery *delivery
	worker   *worker
	sockets  []SocketID
	dropped  []SocketID // of those
	poll     *barrier   // nil between polls
	nextTry  time.Duration
	takenUp  bool
	atStake  int // how many the worker had when its link ended, until it has another or is found dead
}

// deliver takes the loans' workers too, since a link may have ended since the vote.
func (n *Node) deliver(d *delivery, ls loans, adopters []*worker) {
	n.openDelivery(d)
	for _, l := range ls {
		if w := find(adopters, func(w *worker) bool { return w.id == l.Worker }); w != nil {
			n.watchArrival(d, w, l.Socket)
		}
	}
	for _, s := range d.shares {
		if n.worker(s.worker.id) == nil {
			s.atStake = s.Conns
		}
	}
}

func (n *Node) openDelivery(d *delivery) {
	ds := &n.delivered
	if ds.byID == nil {
		ds.byID, ds.bySocket = map[ID]*delivery{}, map[SocketID]*share{}
	}
	d.at, d.trial, d.forgetAt = n.now, trialTime, n.now+receiptMemory
	ds.byID[d.id], ds.all, ds.takingUp = d, append(ds.all, d), append(ds.takingUp, d)
}

func (n *Node) watchArrival(d *delivery, w *worker, socket SocketID) {
	s := d.shareOf(w)
	if s == nil {
		s = &share{Count: Count{Port: w.port}, delivery: d, worker: w}
		d.shares = append(d.shares, s)
	}
	s.sockets, s.Conns, n.delivered.bySocket[socket] = append(s.sockets, socket), s.Conns+1, s
}

func (n *Node) workersOf(ls loans) (workers []*worker) {
	for _, w := range n.workers {
		if slices.ContainsFunc(ls, func(l *loan) bool { return l.Worker == w.id }) {
			workers = append(workers, w)
		}
	}
	return workers
}

func (d *delivery) shareOf(w *worker) *share {
	return find(d.shares, func(s *share) bool { return s.worker == w })
}

func (d *delivery) isWatched(now time.Duration) bool { return !d.takenUp || now < d.until }

func (s *share) isUnlinked() bool { return s.atStake > 0 }

// shareWith returns the share that brought w a socket, unless that has been counted as lost.
func (n *Node) shareWith(w *worker, socket SocketID) *share {
	if s := n.delivered.bySocket[socket]; s != nil && s.worker.port == w.port && s.worker.process.id == w.process.id {
		return s
	}
	return nil
}

// countEnded notes that w could not carry on with a socket, which it may have closed by now.
func (n *Node) countEnded(w *worker, socket SocketID) {
	if s := n.shareWith(w, socket); s != nil {
		delete(n.delivered.bySocket, socket)
		s.dropped = remove(s.dropped, socket)
		n.lose(s, 1, w.failedToResume())
	} else if e := n.sockets[socket]; e != nil && e.worker == w {
		n.noteCutOff(cmp.Or(e.bucket.cameFrom, n.self.Addr), n.now, w.failedToResume())
	}
}

func (n *Node) lose(s *share, conns int, why reason.Reason) {
	d := s.delivery
	if s.Ended, d.why = s.Ended+conns, cmp.Or(d.why, why); d.source.Addr.IsValid() {
		n.noteCutOff(d.source.Addr, d.at, why)
	}
}

// countDropped reports whether the socket is on trial, and so says nothing about what is usual here.
func (n *Node) countDropped(w *worker, c Closing) (onTrial bool) {
	s := n.shareWith(w, c.Socket)
	if onTrial = s != nil && s.delivery.isWatched(n.now); onTrial && c.Dropped && !slices.Contains(s.dropped, c.Socket) {
		s.dropped = append(s.dropped, c.Socket)
	}
	return onTrial
}

// doubtShares is for a worker whose link is ending. What it has closed or passed on is not at stake.
func (n *Node) doubtShares(w *worker) {
	for _, d := range n.delivered.all {
		s := d.shareOf(w)
		if s == nil || !d.isWatched(n.now) || w.retiring && s.takenUp {
			continue
		}
		for _, id := range s.sockets {
			if e := n.sockets[id]; e != nil && e.worker == w && n.delivered.bySocket[id] == s && !e.closing {
				s.atStake++
			}
		}
		if s.poll, s.takenUp = nil, s.takenUp || !s.isUnlinked(); s.isUnlinked() {
			n.delivered.takingUp = appendNew(n.delivered.takingUp, d)
		}
	}
}

// relink gives a share to its worker's next link, if there is one.
func (n *Node) relink(s *share) {
	old := s.worker
	if w := find(n.workers, func(w *worker) bool {
		return w.ready && w.beacon == old.beacon && w.port == old.port && w.process.id == old.process.id
	}); w != nil {
		s.worker, s.atStake = w, 0
	}
}

// MissesWorkers reports whether it waits for [Survivors], to learn if some have died of what arrived.
func (n *Node) MissesWorkers() bool {
	return slices.ContainsFunc(n.delivered.takingUp, func(d *delivery) bool { return slices.ContainsFunc(d.shares, (*share).isUnlinked) }) ||
		slices.ContainsFunc(n.targets, func(t *target) bool { return len(t.departed()) > 0 })
}

func (e Survivors) apply(n *Node) {
	n.findHomes(e.Beacons)
	for _, d := range n.delivered.takingUp {
		for _, s := range d.shares {
			if s.isUnlinked() {
				n.relink(s)
			}
			if w := s.worker; s.isUnlinked() && !slices.Contains(e.Beacons, w.beacon) {
				n.lose(s, s.atStake, reason.CutOff.Becausef("the server on port %d (process %d) exited just after connections had moved to it", w.port, w.process.id))
				s.atStake, s.takenUp = 0, true
			}
		}
	}
}

// tendDeliveries polls the workers that have yet to take up what they were given.
func (n *Node) tendDeliveries() {
	ds := &n.delivered
	for _, d := range ds.takingUp {
		if n.unsettled[d.id] > 0 { // a poll must not overtake the verdicts
			continue
		}
		for _, s := range d.shares {
			if s.isUnlinked() {
				n.relink(s)
			}
			if s.wantsPoll() && n.now >= s.nextTry {
				n.pollShare(s)
			}
		}
		n.sendReceipt(d)
	}
	ds.takingUp = slices.DeleteFunc(ds.takingUp, func(d *delivery) bool {
		return d.takenUp && !slices.ContainsFunc(d.shares, (*share).isUnlinked) || n.now >= d.forgetAt
	})
	if len(ds.all) > 0 && n.now >= ds.nextSweep {
		ds.nextSweep, ds.all = n.now+time.Second, slices.DeleteFunc(ds.all, n.forgetDelivery)
	}
}

func (n *Node) forgetDelivery(d *delivery) bool {
	if n.now < d.forgetAt {
		return false
	}
	ds := &n.delivered
	for _, s := range d.shares {
		for _, id := range s.sockets {
			if ds.bySocket[id] == s {
				delete(ds.bySocket, id)
			}
		}
	}
	delete(ds.byID, d.id)
	return true
}

func (s *share) wantsPoll() bool { return !s.takenUp && s.poll == nil && !s.isUnlinked() }

// A link keeps order, so whatever the worker has abandoned is known before its answer.
func (n *Node) pollShare(s *share) {
	d := s.delivery
	s.poll = &barrier{poll: Poll{ListKept: true, StayedFor: time.Hour, Arrived: s.sockets}, heard: func(a Answered) {
		s.poll, s.nextTry, s.takenUp = nil, n.now+min((n.now-d.at)/2, maxReceiptPause), a.Resuming == 0
		if s.takenUp && a.Waiting > 0 {
			d.trial = LongestTrial
		}
		n.sendReceipt(d)
	}}
	n.ask(s.poll, s.worker)
}

// sendReceipt begins the trial. The receipt spares its source a question, and may be lost.
func (n *Node) sendReceipt(d *delivery) {
	if d.takenUp || slices.ContainsFunc(d.shares, func(s *share) bool { return !s.takenUp }) {
		return
	}
	if d.takenUp, d.until = true, n.now+d.trial; !d.noReceipt {
		n.send(d.source, d.id, d.finding(n.now).receipt())
	}
}

// hasSharesToPoll reports whether a receipt is waiting for a Tick.
func (n *Node) hasSharesToPoll() bool {
	return slices.ContainsFunc(n.delivered.takingUp, func(d *delivery) bool {
		return !d.takenUp && !slices.ContainsFunc(d.shares, func(s *share) bool { return s.poll != nil || s.isUnlinked() })
	})
}
