package handoff

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// An application may find only after the commit that it cannot carry on with a connection. So whoever gave
// it some, a source or a retiring worker, is sent one Receipt for them, once each is served or has ended.
// This file makes receipts. receipts_window.go has what the giver does with them.

const (
	// ResumePatience is how long a worker that answers may go on saying that it has yet to take a connection up.
	ResumePatience = 10 * time.Second
	// maxReceiptPause is the longest wait before such a worker is asked again.
	maxReceiptPause = 50 * time.Millisecond
)

// A delivery is the connections that one handoff or transfer has given to this gateway's workers.
type delivery struct {
	id       ID
	source   steering.Peer // of a handoff
	retiring *worker       // of a transfer
	at       time.Duration
	shares   []*share
	receipt  Receipt // so far
	sent     bool
}

// A share is one worker's part of a delivery.
type share struct {
	worker  *worker
	sockets []SocketID // but for those that have been abandoned
	poll    *barrier   // nil between polls
	nextTry time.Duration
	done    bool
}

func (n *Node) deliver(d *delivery, ls loans, adopters []*worker) {
	d.at, n.arrived = n.now, append(n.arrived, d)
	for _, w := range adopters {
		s := &share{worker: w}
		for _, l := range ls {
			if l.Worker == w.id {
				s.sockets = append(s.sockets, l.Socket)
			}
		}
		if d.shares = append(d.shares, s); n.worker(w.id) == nil { // its link has ended since the vote
			d.doubt(s, len(s.sockets))
		}
	}
}

func (d *delivery) doubt(s *share, conns int) {
	s.done = true
	d.receipt.Served += len(s.sockets) - conns
	if d.receipt.Unconfirmed += conns; conns > 0 {
		d.receipt.Why = cmp.Or(d.receipt.Why, reason.NoWorker.Becausef(
			"the server on port %d (process %d) went away before it had taken up the connections that had moved to it", s.worker.port, s.worker.process.id))
	}
}

// doubtShares is for a worker whose link is ending. What it has closed or passed on is not in doubt.
func (n *Node) doubtShares(w *worker) {
	for _, d := range n.arrived {
		if s := d.shareOf(w); s != nil && !s.done {
			held := slices.DeleteFunc(slices.Clone(s.sockets), func(id SocketID) bool { return n.sockets[id] == nil || n.sockets[id].worker != w })
			d.doubt(s, len(held))
		}
	}
}

func (d *delivery) shareOf(w *worker) *share {
	return find(d.shares, func(s *share) bool { return s.worker == w })
}

// countEnded notes that w could not carry on with a socket. It returns the delivery that brought that, if it was recent.
func (n *Node) countEnded(w *worker, socket SocketID) *delivery {
	d := findLatest(n.arrived, func(d *delivery) bool {
		s := d.shareOf(w)
		return s != nil && slices.Contains(s.sockets, socket)
	})
	if d == nil {
		return nil
	}
	s := d.shareOf(w)
	s.sockets = remove(s.sockets, socket)
	switch {
	case !d.sent:
		if s.done && d.receipt.Served > 0 {
			d.receipt.Served--
		}
		d.receipt.Ended, d.receipt.Why = d.receipt.Ended+1, w.failedToResume()
	case d.retiring != nil: // a source hears of so late a loss when it next makes an offer, or asks (target_cutoff.go)
		n.tellRetiring(d, Receipt{Ended: 1, Why: w.failedToResume()})
	}
	return d
}

// tendDeliveries polls the workers that have yet to take up what they were given, and sends the receipts that are complete.
func (n *Node) tendDeliveries() {
	n.arrived = slices.DeleteFunc(n.arrived, func(d *delivery) bool { return d.sent && n.now > d.at+takeUpTime })
	for _, d := range n.arrived {
		if d.sent {
			continue
		}
		if n.unsettled[d.id] > 0 { // a poll must not overtake the verdicts
			continue
		}
		for _, s := range d.shares {
			if s.idle() && n.now >= s.nextTry {
				n.pollShare(d, s)
			}
		}
		n.sendReceipt(d)
	}
}

func (s *share) idle() bool { return !s.done && s.poll == nil }

// A link keeps order, so whatever the worker has abandoned is known before its answer.
func (n *Node) pollShare(d *delivery, s *share) {
	s.poll = &barrier{poll: Poll{ListKept: true, StayedFor: time.Hour, Arrived: slices.Clone(s.sockets)}, heard: func(a Answered) {
		age := n.now - d.at
		if s.poll, s.nextTry = nil, n.now+min(age/2, maxReceiptPause); a.Resuming == 0 || age >= ResumePatience {
			s.done = true
			d.receipt.Served += len(s.sockets)
			n.sendReceipt(d)
		}
	}}
	n.ask(s.poll, s.worker)
}

func (n *Node) sendReceipt(d *delivery) {
	if d.sent || slices.ContainsFunc(d.shares, func(s *share) bool { return !s.done }) {
		return
	}
	if d.sent = true; d.retiring != nil {
		n.tellRetiring(d, d.receipt)
	} else {
		n.send(d.source, d.id, d.receipt)
	}
}

func (n *Node) tellRetiring(d *delivery, r Receipt) {
	if w := d.retiring; n.worker(w.id) != nil {
		w.account.settle(n.now, d.id, r)
		n.do(PassReceipt{Handoff: d.id, Worker: w.id, Receipt: r})
	}
}

// hasSharesToPoll reports whether a receipt is waiting for a Tick.
func (n *Node) hasSharesToPoll() bool {
	return slices.ContainsFunc(n.arrived, func(d *delivery) bool {
		return !d.sent && !slices.ContainsFunc(d.shares, func(s *share) bool { return !s.done && s.poll != nil })
	})
}
