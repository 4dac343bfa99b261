package drain

import (
	"fmt"
	"maps"
	"math"
	"net/netip"
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/pace"
	"github.com/tidewater/relay/server/internal/core/placement"
	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// An operation keeps to a [handoff.Window] for each target, since one may run another release than the rest, and to their sum.

// receiptsInterval is how often it reads its accounts while there is room. Each reading waits for the agent's loop.
const receiptsInterval = 10 * time.Millisecond

// untriedAhead is how long before it would be overdue a drain with a limit stops waiting for trials.
const untriedAhead = 250 * time.Millisecond

var awaitingReceipts = reason.Busy.Because("its targets have yet to say that they serve what has moved")

// noticedAfter is how long a wait lasts before it is called an obstacle. Every move waits for a trial.
func noticedAfter(why reason.Reason) time.Duration {
	if why == awaitingReceipts {
		return handoff.LongestTrial + time.Second
	}
	return noticeable
}

// A credit is an operation's copy of its accounts, with the handoffs that they do not have yet.
type credit struct {
	accounts map[netip.Addr]handoff.Account
	readAt   time.Time
	asking   map[netip.Addr]int // connections in handoffs that are undecided
	// stayed counts the connections that have been asked for in vain since one last moved. As many more may be
	// asked for at once, or a paused server would keep its buckets for minutes.
	stayed  int
	waived  bool
	untried bool // it has no time for trials, but still waits for receipts
}

// room is how many more connections may go to a target.
func (c *credit) room(target netip.Addr) int {
	if c.waived {
		return math.MaxInt
	}
	var all handoff.Window
	for _, a := range c.accounts {
		all.Served, all.Awaited = all.Served+a.Served, all.Awaited+a.Awaited
	}
	for _, conns := range c.asking {
		all.Awaited += conns
	}
	one := c.accounts[target]
	if c.untried {
		one.OnTrial = 0
	}
	return c.stayed + min(all.Room(), one.Room()-c.asking[target])
}

func (c *credit) begin(b placement.Batch) {
	if c.asking == nil {
		c.asking = map[netip.Addr]int{}
	}
	c.asking[b.Target.Addr] += b.Conns
}

// end counts only what has moved. What stayed follows within the same window, and may never.
func (c *credit) end(b placement.Batch, d handoff.Decided) {
	to := b.Target.Addr
	if c.asking[to] -= b.Conns; c.asking[to] == 0 {
		delete(c.asking, to)
	}
	if c.stayed += d.Stayed; d.Moved > 0 {
		a := c.accounts[to]
		a.Awaited += d.Moved // until the next reading, which has it
		c.accounts[to], c.stayed = a, 0
	}
}

// updateCredit reads the accounts if they are stale, or if the operation is waiting for them.
func (op *Operation) updateCredit(pacer *pace.Pace, waiting bool) {
	if waiting || time.Since(op.credit.readAt) >= receiptsInterval {
		op.readReceipts()
	}
	op.waiveIfLate(pacer)
}

// waiveIfLate stops the waiting for receipts if the power is about to go, or if that would make a drain miss its limit.
// It gives up trials a little sooner, or the wait for one would cost it the receipts too.
func (op *Operation) waiveIfLate(pacer *pace.Pace) {
	op.credit.untried = op.credit.untried || op.limit() > 0 && pacer.Overdue(time.Now().Add(untriedAhead))
	if !op.credit.waived && (op.isLastChance() || op.limit() > 0 && pacer.Overdue(time.Now())) {
		op.credit.waived = true
		op.gateway.WaiveReceipts()
	}
}

// isBlank reports whether no connection has moved.
func (c *credit) isBlank() bool {
	for _, a := range c.accounts {
		if a != (handoff.Account{}) {
			return false
		}
	}
	return true
}

// readReceipts also notes whether a target has ended a connection.
func (op *Operation) readReceipts() {
	c := &op.credit
	c.accounts, c.readAt = map[netip.Addr]handoff.Account{}, time.Now()
	maps.Copy(c.accounts, op.gateway.Accounts())
	unconfirmed := 0
	for addr, a := range c.accounts {
		unconfirmed += a.Unconfirmed
		if a.Ended > 0 && op.cutOff == nil {
			op.cutOff = cutOffAt(op.gatewayAt(addr), a.Why)
		}
	}
	op.unconfirmed.Store(int64(unconfirmed))
}

func (op *Operation) gatewayAt(addr netip.Addr) fleet.Gateway {
	known := op.gateway.Known()
	if i := slices.IndexFunc(known, func(g fleet.Gateway) bool { return g.Addr == addr }); i >= 0 {
		return known[i]
	}
	return fleet.Gateway{Name: addr.String(), Peer: steering.Peer{Addr: addr}}
}

func cutOffAt(g fleet.Gateway, why reason.Reason) error {
	return reason.CutOff.Becausef("it was stopped after connections ended as they arrived on %s. Their clients were cut off: %v; %s", g.Name, why, remedyForCutOff)
}

// noReceipt is for a target that is up, and cannot be asked. It fails if that was given connections and never said what became of them.
func (op *Operation) noReceipt(g fleet.Gateway) error {
	if conns := op.gateway.Accounts()[g.Addr].Unanswered; conns > 0 {
		return fmt.Errorf("%d connections have moved to %s, which has not said that it serves them: %w", conns, g.Name,
			reason.Unreachable.Because("its agent does not answer, and they may be waiting for it; start that, and look in its servers' logs"))
	}
	return nil
}
