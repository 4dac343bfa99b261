package handoff

import (
	"net/netip"
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/core/reason"
)

// A move earns its speed by receipts. It begins with its smallest batch, and widens only as its target reports
// connections served, so a release that cannot resume them costs a few clients and not all.

const (
	// widening is how many more connections may await their receipts for each that has been served.
	widening = 7
	// ReceiptTimeout is how long a missing receipt keeps the window shut. Its target may be gone, and others must get their turn.
	ReceiptTimeout = 2 * time.Second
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
	Ended       int
	Why         reason.Reason // they ended
	Unconfirmed int           // no receipt says what became of them, so far
	Owed        int           // those of them that the target has acknowledged, and should have sent a receipt for
}

// An account is kept for each target, and for each retiring worker.
type account struct {
	target    netip.Addr
	debts     []*debt
	served    int
	failures  int // receipts in a row with none served
	shutUntil time.Duration

	ended, unconfirmed int
	why                reason.Reason
}

// A debt is a handoff that has no receipt yet.
type debt struct {
	id           ID
	conns        int
	at           time.Duration
	acknowledged bool
}

func (a *account) expect(now time.Duration, id ID, conns int) {
	a.debts = append(a.debts, &debt{id: id, conns: conns, at: now})
}

func (a *account) debt(id ID) *debt { return find(a.debts, func(d *debt) bool { return d.id == id }) }

// settle bars nobody: a fault may pass, and what a retiring worker keeps is lost when it exits.
func (a *account) settle(now time.Duration, id ID, r Receipt) {
	a.debts = remove(a.debts, a.debt(id))
	if a.ended, a.unconfirmed = a.ended+r.Ended, a.unconfirmed+r.Unconfirmed; r.Ended > 0 {
		a.why = r.Why
	}
	if r.Served > 0 {
		a.served, a.failures, a.shutUntil = a.served+r.Served, 0, 0
	} else {
		a.served, a.failures, a.shutUntil = 0, a.failures+1, now+backoff(a.failures+3)
	}
}

func (a *account) window(now time.Duration) Window {
	w := Window{Served: a.served}
	for _, d := range a.debts {
		if now < d.at+ReceiptTimeout {
			w.Awaited += d.conns
		}
	}
	if now < a.shutUntil {
		w.Awaited++
	}
	return w
}

func (n *Node) accountWith(target netip.Addr) *account {
	a := find(n.accounts, func(a *account) bool { return a.target == target })
	if a == nil {
		a = &account{target: target}
		n.accounts = append(n.accounts, a)
	}
	return a
}

func (OpenAccounts) apply(n *Node)  { n.accounts, n.waived = nil, false }
func (WaiveReceipts) apply(n *Node) { n.waived = true }

func (s *source) expectReceipt() {
	switch conns := len(s.loans); {
	case conns == 0:
	case s.noReceipt:
		s.accountWith(s.peer.Addr).takeOnTrust(conns)
	default:
		s.accountWith(s.peer.Addr).expect(s.now, s.id, conns)
	}
}

func (s *source) noteAck() {
	if d := s.accountWith(s.peer.Addr).debt(s.id); d != nil {
		d.acknowledged = true
	}
}

// received ignores a repeat, and a receipt for an earlier operation.
func (n *Node) received(m Message, r Receipt) {
	if i := slices.IndexFunc(n.accounts, func(a *account) bool { return a.target == m.From.Addr && a.debt(m.ID) != nil }); i >= 0 {
		n.accounts[i].settle(n.now, m.ID, r)
	}
}

// mayCarry is how many connections a follow-up may take. A Start's sender keeps to the window itself.
func (s *source) mayCarry() int {
	if s.givesBuckets() || s.waived {
		return maxLoansPerHandoff
	}
	return s.accountWith(s.peer.Addr).window(s.now).Room()
}

// Accounts returns them by target.
func (n *Node) Accounts() map[netip.Addr]Account {
	all := make(map[netip.Addr]Account, len(n.accounts))
	for _, a := range n.accounts {
		out := Account{Window: a.window(n.now), Ended: a.ended, Why: a.why, Unconfirmed: a.unconfirmed}
		for _, d := range a.debts {
			if out.Unconfirmed += d.conns; d.acknowledged {
				out.Owed += d.conns
			}
		}
		all[a.target] = out
	}
	return all
}
