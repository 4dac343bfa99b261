// Package drain runs the operator's requests on one gateway: it plans which
// buckets go where, paces their handoffs, and says when the host can go.
// There is no master. Each gateway plans for itself, and its targets admit or refuse.
package drain

import (
	"context"
	"errors"
	"log/slog"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater/relay/server/internal/core/balance"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/placement"
	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// A Gateway is what a Drainer works on. Its methods are called concurrently.
type Gateway interface {
	State() State
	Loads() []steering.Load
	// Unlinked names the workers that are alive and have no link, if Loads may lack their connections.
	Unlinked() []string
	// Retry has it ask again the servers that closed connections instead of handing them off.
	Retry()
	// Announce tells the servers that a drain is waiting for the connections that they keep.
	Announce()
	// Evict resets a straggler, or if that has ended its leg, and reports whether there was one.
	// It spares one whose client has ended a stream that the server has yet to read.
	Evict(steering.Flow) bool
	// EvictEnded is Evict, but only for a pair whose client has ended.
	EvictEnded(steering.Flow) bool
	// GiveUpUnclosed takes out of State.Unclosed the sockets that the agent has lost track of, and counts them.
	GiveUpUnclosed() int
	// Intend replaces the planned moves. They are stored once State says so.
	// It also has the gateway read [Drainer.Terms] again, so that the last call of a drain ends those.
	Intend(handoff.Intend)
	// Handoff runs one handoff as far as its decision.
	Handoff(buckets []steering.Bucket, patience int) handoff.Decided
	// Accounts has each target's receipts since OpenAccounts.
	Accounts() map[netip.Addr]handoff.Account
	OpenAccounts(handoff.OpenAccounts)
	WaiveReceipts()
	// Bars says why nothing may move to some gateways unasked. Blame adds one.
	Bars() map[netip.Addr]reason.Reason
	Blame(target netip.Addr, why reason.Reason)

	Traffic() Traffic

	Mode() fleet.Mode
	SetMode(context.Context, fleet.Mode) error
	AwaitFronts(context.Context) error

	Others(context.Context) ([]fleet.Gateway, error)
	// Known is Others as this gateway last heard of them. It does not wait for the store.
	Known() []fleet.Gateway
	// Probe asks another gateway how loaded and how fit it is, or why it takes nothing.
	Probe(context.Context, fleet.Gateway) (placement.Target, error)
	// ProbeFor is Probe for other services than this gateway offers.
	ProbeFor(context.Context, fleet.Gateway, []handoff.Demand) (placement.Target, error)
	// Arrivals asks another gateway what has become of the connections that this one has moved to it. Accounts then has its answer too.
	Arrivals(ctx context.Context, target netip.Addr) (Arrivals, error)
	// Room asks another gateway how many more connections it can take on each port.
	Room(context.Context, fleet.Gateway) (map[uint16]int, error)
	// PassOn asks the owner of some buckets to move them.
	PassOn(ctx context.Context, owner netip.Addr, shares []balance.Share) error
	// Inventories returns a way to take one. Its requests and accept queues are those that have lasted since this call.
	Inventories(context.Context) func() Inventory

	// Condition polls its own servers, and says how they are and how many buckets it has.
	Condition() (_ handoff.Condition, buckets int)
	// DelayRefusals has new clients that find no worker wait for up to so long, and not be refused.
	DelayRefusals(time.Duration) error
	// Away sorts those of the buckets that are elsewhere by their last known owner.
	Away([]steering.Bucket) map[netip.Addr][]steering.Bucket
	// Ownerships has every bucket's, by number. In a large fleet that is much for the store to send.
	Ownerships(context.Context) ([]placement.Ownership, error)
}

// State is a gateway at one moment.
type State struct {
	handoff.Status
	Blockers map[reason.Reason]int
	Examples map[reason.Reason]handoff.Example // of each of those
	// LeftBehind counts, by bucket, the stragglers that are a server's connections, and Handshakes those that have yet to be.
	LeftBehind, Handshakes map[steering.Bucket]int
	// Accepted counts those of the Handshakes that a worker has, and that Loads took for connections.
	Accepted map[steering.Bucket]int
	// Unwelcome has, by owner, the buckets whose stragglers it keeps refusing.
	Unwelcome map[netip.Addr]handoff.Unwelcome
	// Connections moved and handoffs aborted since the agent started.
	Moved, Aborted int
	// Peers names the other parties of its unfinished handoffs, if those may be waiting for them.
	Peers []string
	// Awaited names the gateways that a wiped store waits for, if that wait is sure to end. No drain can end sooner.
	Awaited []string
	// Absent names the workers that are alive and do not answer, once nothing else is left but their stragglers.
	Absent []string
	// Unaccepted describes the accept queues that may hold clients of the VIPs, once nothing else is left.
	Unaccepted []string
	// Unclosed describes the sockets that servers on open ports, or workers with no beacon, still have, once nothing else at all is left.
	Unclosed []string
	// LastLoss is of Abandoned, but outlives the agent.
	LastLoss Loss
}

// Empty reports whether nothing depends on the gateway but stale fronts.
func (s State) Empty() bool {
	return s.Status.Empty() && len(s.Absent)+len(s.Unaccepted)+len(s.Unclosed) == 0
}

// A Drainer runs one operation at a time. Each request says by whom it is made, for the log.
type Drainer struct {
	ctx     context.Context
	gateway Gateway
	log     *slog.Logger
	usual   usualTraffic

	leftService atomic.Bool      // for a drain, since Lend last looked
	borrowed    placement.Record // how the borrowers of the loan under way have done; only Lend uses this
	lastDrain   atomic.Pointer[Operation]

	mu       sync.Mutex
	current  *Operation
	queued   map[*Operation]context.CancelCauseFunc // those that wait for it
	forgiven int                                    // how many connections moves had ended when an operator last asked for one
}

// New returns a Drainer whose operations last no longer than ctx.
func New(ctx context.Context, g Gateway, log *slog.Logger) *Drainer {
	d := &Drainer{ctx: ctx, gateway: &stoppable{Gateway: g, agent: ctx}, log: log, queued: map[*Operation]context.CancelCauseFunc{}}
	go d.usual.follow(ctx, g)
	return d
}

// A Request asks for a drain.
type Request struct {
	By   string
	Self netip.Addr // of the gateway
	// Within spreads it over that time, and stops it then. Deadline only stops it then.
	Within, Deadline time.Duration
	To               []string // its only targets, if any
	With             []string // the gateways that are drained together, which may have yet to say so
	// GoingDown says that the host will go whatever comes of it, so a target that lacks some of its ports is better than none.
	GoingDown bool
	Evict     int // how many connections that cannot move it may end each second
	// Unattended says that no operator is there to give it a limit, so it waits only briefly for handshakes.
	Unattended bool
	// SinceFirstTry is not zero if it follows another unasked. It then answers for the clients that were cut off in that time.
	SinceFirstTry time.Duration
}

// Drain starts emptying the gateway, or returns the drain that is under way.
func (d *Drainer) Drain(ctx context.Context, r Request) (*Operation, error) {
	op := &Operation{leftService: &d.leftService, by: r.By, self: r.Self, isDrain: true, within: r.Within, deadline: r.Deadline, to: r.To, with: r.With, sinceFirstTry: r.SinceFirstTry}
	op.goingDown.Store(r.GoingDown)
	op.hurried.Store(r.Deadline > 0)
	op.limited.Store(r.limitsHandshakes())
	op, begun, err := d.begin(ctx, op)
	if err != nil {
		return nil, err
	}
	op.goingDown.CompareAndSwap(false, r.GoingDown)
	op.limitHandshakes(r)
	if !begun {
		r.Within = 0 // it sets no pace now, and so no limit
		if r.Deadline > 0 && !op.hurried.Swap(true) {
			op.log.Info("the drain was given a deadline", "by", r.By, "deadline", r.Deadline)
			op.giveDeadline(r)
		} else {
			op.rushIfSooner(r)
			op.log.Info("the drain was asked for again, and goes on as it was", "by", r.By)
		}
	}
	op.mu.Lock()
	defer op.mu.Unlock()
	op.evictTerms = op.evictTerms.and(r)
	op.evicting.Store(op.evictTerms.gap > 0)
	return op, nil
}

// State is its gateway's.
func (d *Drainer) State() State { return d.gateway.State() }

// Terms returns the part of the gateway's Admission that the drain under way sets, if there is one. It never waits.
func (d *Drainer) Terms() handoff.Admission {
	op := d.lastDrain.Load()
	if op == nil || op.over.Load() {
		return handoff.Admission{}
	}
	outOfTime := op.outOfTime.Load() // first, since it is set last
	return handoff.Admission{Hurried: op.hurried.Load(), Evicting: op.evicting.Load(), Limited: op.limited.Load(), OutOfTime: outOfTime}
}

// Move starts moving about count connections to the named gateway, or to any.
func (d *Drainer) Move(ctx context.Context, by string, count int, to string) (*Operation, error) {
	return d.beginMove(ctx, &Operation{by: by, count: count, to: strings.Fields(to)})
}

func (d *Drainer) beginMove(ctx context.Context, op *Operation) (*Operation, error) {
	op, begun, err := d.begin(ctx, op)
	if err == nil && !begun {
		return nil, errors.New("it is being drained; wait for that, or stop it with 'relay cancel'")
	}
	return op, err
}

var errShutdown = errors.New("its host is shutting down, or has a deadline, so a drain with no pace has taken its place; run 'relay drain' again to follow that")

// begin waits out a move, and returns a drain in place of op, unless either would hold up a shutdown or a deadline.
func (d *Drainer) begin(ctx context.Context, op *Operation) (_ *Operation, begun bool, _ error) {
	urgent := op.goingDown.Load() || op.deadline > 0
	ctx, leave := d.enqueue(ctx, op)
	defer leave()
	for {
		d.mu.Lock()
		if why := context.Cause(ctx); reason.Cancelled.In(why) {
			d.mu.Unlock()
			return nil, false, why
		}
		other := d.current
		if other == nil || other.finished() {
			d.current = op
			delete(d.queued, op)
			if op.start(d); op.isDrain {
				d.lastDrain.Store(op)
			}
			d.mu.Unlock()
			return op, true, nil
		}
		d.mu.Unlock()
		switch {
		case urgent && (!other.isDrain || other.within > 0 || len(other.to) > 0 && !slices.Equal(other.to, op.to)):
			other.cancel(errShutdown)
		case other.isDrain:
			return other, false, nil
		case other.automatic:
			other.cancel(errGaveWay)
		}
		select {
		case <-other.Done():
		case <-ctx.Done():
			return nil, false, context.Cause(ctx)
		}
	}
}

// enqueue lets a cancel or an undrain find an operation that has not begun.
func (d *Drainer) enqueue(ctx context.Context, op *Operation) (_ context.Context, leave func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.queued[op] = cancel
	return ctx, func() {
		cancel(nil)
		d.mu.Lock()
		defer d.mu.Unlock()
		delete(d.queued, op)
	}
}

// Undrain stops any drain, and makes the gateway a target again.
func (d *Drainer) Undrain(ctx context.Context, by string) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	why := reason.Cancelled.Becausef("the drain was cancelled by an undrain from %s", by)
	for op, cancel := range d.queued {
		if op.isDrain {
			cancel(why)
		}
	}
	if op := d.current; op != nil && op.isDrain {
		op.cancel(why)
		<-op.Done()
	}
	return d.serve(ctx, by)
}

// Cancel stops the drain or move that is running, and any that wait for it. It returns how far that came.
// What has moved stays moved. A gateway that was draining serves again, but
// one that is drained stays so: somebody may be powering it off.
func (d *Drainer) Cancel(ctx context.Context, by string) (p Progress, err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	why := reason.Cancelled.Becausef("it was cancelled by %s", by)
	for _, cancel := range d.queued {
		cancel(why)
	}
	op := d.current
	running := op != nil && !op.finished()
	if running {
		op.cancel(why)
		<-op.Done()
		p = op.withStragglers(ctx)
	}
	switch mode := d.gateway.Mode(); {
	case mode == fleet.Drained:
		return p, errors.New("its drain has finished; 'relay undrain' makes it serve again")
	case mode == fleet.Serving && !running:
		return p, errors.New("no drain or move is running")
	}
	return p, d.serve(ctx, by)
}

func (d *Drainer) serve(ctx context.Context, by string) error {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	was, err := d.gateway.Mode(), d.gateway.SetMode(ctx, fleet.Serving)
	if err != nil {
		d.log.Warn("could not undrain", "by", by, "error", err)
	} else if was != fleet.Serving {
		d.log.Info("serving again", "by", by, "was", was)
	}
	return err
}
