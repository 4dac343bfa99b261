package handoff

import (
	"net/netip"
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/core/reason"
)

// A move earns its speed by receipts. It begins with its smallest batch, and widens only once that has passed its
// trial, and then as its target reports connections served. So a release that cannot resume them costs a few clients and not all.

const (
	// widening is how many more connections may await their receipts for each that has been served.
	widening = 7
	// ReceiptTimeout is how long a missing receipt keeps the window shut. Its target may be gone, and others must get their turn.
	ReceiptTimeout = 2 * time.Second
	// trustedWhileIdle is how long a trial counts for, once nothing is moving. The target may then run another release.
	trustedWhileIdle = 10 * time.Second
)

// A Window bounds the connections that have moved, and are not yet known to be served.
type Window struct {
	Served  int // since a receipt last had none
	Awaited int
}

// Room is how many more connections may move. What cannot be split, such as a bucket, may go whenever there is any.
func (w Window) Room() int { return 1 + widening*w.Served - w.Awaited }

// An Account is what a source has heard of the connections that it has moved to one target, since [OpenAccounts].
type Account struct {
	Window
	Watched int // those that are served, and whose trial is not over
	OnTrial int // those of them that have yet to show that more may follow
	// TrialLeft is the least time until none is Watched.
	TrialLeft time.Duration

	Ended       int
	Why         reason.Reason // they ended
	Unconfirmed int           // nothing says what became of them, so far
	Unanswered  int           // those of them that it must account for, unless its host is down
}

// Room is the Window's, but none during a trial.
func (a Account) Room() int {
	if a.OnTrial > 0 {
		return 0
	}
	return a.Window.Room()
}

// An account is kept for each target, and for each retiring worker.
type account struct {
	target   netip.Addr // zero for a worker's
	closed   bool       // it is an earlier operation's
	forgiven bool       // and an operator has tried again since
	records  []*record
	byID     map[ID]*record // a fast drain has thousands on trial, and asks about them all at once
	usedAt   time.Duration
	askAt    time.Duration

	served    int
	failures  int // receipts in a row with none served
	shutUntil time.Duration
	// Stragglers can go nowhere but to their owner, so even a barred one is tried again. The rest doubles with each loss.
	rest, restUntil time.Duration

	proven           bool    // a trial has been passed
	watched, dropped int     // in those that are over
	ports            []Count // the sum of its findings
	longestWatch     time.Duration

	ended, unconfirmed, owed int // the last two only of records that it no longer has
	why                      reason.Reason
}

// widen takes the first word that a record's connections are no longer waiting for their application.
func (a *account) widen(now time.Duration, served int) {
	if served > 0 {
		a.served, a.failures, a.shutUntil = a.served+served, 0, 0
	} else {
		a.served, a.failures, a.shutUntil = 0, a.failures+1, now+backoff(a.failures+3)
	}
}

// distrust has the next connections begin a trial again.
func (a *account) distrust() { a.served, a.proven, a.watched, a.dropped = 0, false, 0, 0 }

func (a *account) summary(now time.Duration) Account {
	out := Account{Window: Window{Served: a.served}, Ended: a.ended, Why: a.why, Unconfirmed: a.unconfirmed, Unanswered: a.owed}
	for _, r := range a.records {
		switch {
		case !r.takenUp:
			out.Unconfirmed, out.Unanswered = out.Unconfirmed+r.conns, out.Unanswered+r.conns
			if now < r.at+ReceiptTimeout {
				out.Awaited += r.conns
			}
		case now < r.takenUpAt+LongestTrial+ReceiptTimeout:
			out.Watched, out.TrialLeft = out.Watched+r.conns-r.ended, max(out.TrialLeft, r.takenUpAt+trialTime-now)
			if !a.proven {
				out.OnTrial += r.tried()
			}
		}
	}
	if now < a.shutUntil {
		out.Awaited++
	}
	if !a.proven && out.OnTrial == 0 {
		out.Served = 0
	}
	return out
}

func (n *Node) accountWith(target netip.Addr) *account {
	a := find(n.accounts, func(a *account) bool { return a.target == target && !a.closed })
	if a == nil {
		a = &account{target: target}
		n.accounts = append(n.accounts, a)
	} else if len(a.records) == 0 && n.now > a.usedAt+trustedWhileIdle {
		a.distrust()
	}
	return a
}

// The last operation's records are still asked about, for the sake of retiring workers and of the bars.
func (e OpenAccounts) apply(n *Node) {
	for _, a := range n.accounts {
		goesOn := e.Continues && a.ended == 0 && (len(a.records) > 0 || n.now < a.usedAt+ReceiptTimeout)
		a.closed = a.closed || !goesOn
	}
	n.waived = false
}

func (WaiveReceipts) apply(n *Node) { n.waived = true }

// roomAt is how many connections may go to a target with no operation to pace them.
func (n *Node) roomAt(target netip.Addr) int {
	a := n.accountWith(target)
	if n.now < a.restUntil && !n.transferring() { // what a retiring worker keeps is lost anyway
		return 0
	}
	return a.summary(n.now).Room()
}

// mayCarry is how many connections a follow-up may take. A Start's sender keeps to the window itself.
func (s *source) mayCarry() int {
	if s.givesBuckets() || s.waived {
		return maxLoansPerHandoff
	}
	return s.roomAt(s.peer.Addr)
}

// Accounts returns them by target.
func (n *Node) Accounts() map[netip.Addr]Account {
	all := make(map[netip.Addr]Account, len(n.accounts))
	for _, a := range n.accounts {
		if !a.closed {
			all[a.target] = a.summary(n.now)
		}
	}
	return all
}

func (n *Node) hasRecords() bool {
	return slices.ContainsFunc(n.accounts, func(a *account) bool { return len(a.records) > 0 })
}
