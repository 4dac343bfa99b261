package drain

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/placement"
	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// An Operation is a drain or a move. It runs whether or not anybody watches.
type Operation struct {
	gateway Gateway
	by      string // who asked
	isDrain bool
	isDry   bool     // it only asks, so it is in no hurry
	count   int      // a move's
	to      []string // the only targets, if any

	// A drain's, as in its Request.
	self             netip.Addr
	within, deadline time.Duration
	with             []string
	sinceFirstTry    time.Duration
	leftService      *atomic.Bool // its Drainer's

	chosen    map[steering.Bucket]steering.Peer // a move's buckets and their targets, if they were chosen for it
	plannedAt *int                              // State.Moved as they were chosen, if any other move would outdate that
	automatic bool                              // nobody asked for it
	refill    bool                              // a boot or a roll did
	barred    bool                              // it is such a refill, and would repeat what cut clients off

	untimed    context.Context // ends when a later request gives it a deadline
	endUntimed context.CancelFunc

	cancel context.CancelCauseFunc
	done   chan struct{}
	begun  time.Time
	before State
	story

	goingDown atomic.Bool // the host is, whatever comes of this drain
	hurried   atomic.Bool // some request for it has a deadline
	lends     atomic.Bool // the gateway cannot serve a port, so its handoffs are a loan, which has no pace
	hasLent   atomic.Bool // or they were
	rushed    atomic.Bool // a later request has a sooner deadline
	hindered  atomic.Bool // it has a deadline, and will have to wait for something once its buckets have gone
	pressed   atomic.Bool // its pace puts time before stall
	evicting  atomic.Bool // some request lets it evict
	limited   atomic.Bool // some request lets it give up handshakes
	outOfTime atomic.Bool // and it can wait for them no longer
	over      atomic.Bool // its terms hold no longer, though it may have yet to report
	evicted   atomic.Int64
	bursting  atomic.Bool
	record    placement.Record // only its own goroutine writes this, and never during a probe

	unconfirmed atomic.Int64
	gaveAt      atomic.Int64 // when it last gave buckets away, since begun

	watch       *watchdog          // only its own goroutine writes this
	emptied     time.Time          // when its last bucket left, if it has; only its own goroutine uses this
	surveyed    *survey            // ahead of its first round
	calmed      bool               // it has waited for a burst to end before its first round, or had no need to
	proven      []placement.Target // by its last round, and so the candidates for the next
	tooLarge    bool               // its last round moved nobody, for lack of room
	asked       int                // at its last look for targets
	heldBack    int                // rounds
	foundNone   bool               // at its last look for targets; only its own goroutine uses this
	was         fleet.Mode         // as a drain began; likewise
	credit      credit             // likewise
	silence     silence            // likewise
	sent        []steering.Bucket  // those that it has committed; only its own goroutine uses this
	filled      []netip.Addr       // the gateways that it has given buckets; likewise
	cutOff      error              // one of them has ended connections; likewise
	sentConns   int                // in those
	owesEarlier bool               // it is to move what earlier moves left behind, too
	leftBehind  atomic.Int64       // their connections that are still here, once all have gone
	handshakes  atomic.Int64       // likewise

	partial  map[steering.Peer]reason.Reason // what the targets of this round lack; only its own goroutine uses this
	unserved map[steering.Peer]reason.Reason // what those lacked that have taken buckets; likewise

	mu             sync.Mutex
	evictTerms     evictTerms
	handshakeTerms handshakeTerms
	later          Request // the one that gave it a deadline, which here counts from begun
	final          *Progress
	err            error
}

// A Phase is what an Operation is doing.
type Phase uint8

// The phases, numbered as on the wire.
const (
	Planning Phase = iota
	Moving
	WaitingForStragglers
	WaitingForFronts
	Done
)

// Progress is how far an Operation has come.
type Progress struct {
	ID         string
	Phase      Phase
	Moved      int // connections
	Remaining  int // connections
	Ended      int // connections that stayed behind, and ended here
	Evicted    int // connections that it ended
	Handshakes int // that a drain gave up; or that a move left unfinished, which follow their buckets if they finish
	Aborted    int // handoffs
	Elapsed    time.Duration
	WaitingFor []reason.Reason // what holds it up just now
	PassedOver []reason.Reason // why gateways that are serving get nothing

	Unconfirmed int // those of Moved that have no receipt
}

func (op *Operation) start(d *Drainer) {
	op.gateway, op.begun, op.done = d.gateway, time.Now(), make(chan struct{})
	if op.record == nil {
		op.record = placement.Record{}
	}
	op.gateway.OpenAccounts(handoff.OpenAccounts{Continues: op.automatic})
	op.answerForFirstTry()
	asked := !op.automatic && !op.refill && op.cutOff == nil
	if asked {
		d.gateway.Retry()
	}
	if op.before = d.gateway.State(); asked {
		d.forgiven = op.before.Abandoned.Count
	}
	op.barred = op.refill && d.hasCutOff(op.before)
	ctx, cancel := context.WithCancelCause(d.ctx)
	op.cancel = cancel
	op.untimed, op.endUntimed = context.WithCancel(context.Background())
	op.logStart(d.log)
	go d.usual.watchBursts(ctx, d.gateway, op.leastBurst(), &op.bursting)
	go func() {
		defer cancel(nil)
		err := op.run(ctx)
		op.over.Store(true)
		if d.ctx.Err() != nil {
			err = ErrStopping // what a stopping agent says proves nothing
		}
		err = op.withReasonsNotToRepeat(ctx, err)
		op.gateway.Intend(handoff.Intend{})
		if err == nil {
			op.enter(Done)
		}
		p := op.Progress()
		op.logEnd(p, err)
		op.mu.Lock()
		op.final, op.err = &p, err
		op.mu.Unlock()
		close(op.done)
	}()
}

func (op *Operation) run(ctx context.Context) error {
	if op.barred {
		op.passOver([]reason.Reason{reason.CutOff.Becausef("a gateway on which %v", op.before.LastLoss.Why)})
		return nil
	}
	if op.chosen != nil {
		return op.shed(ctx)
	}
	if !op.isDrain {
		return op.move(ctx)
	}
	if err := op.askFirstTrysTargets(ctx); err != nil {
		return err
	}
	for {
		err := op.drainInTime(ctx)
		if err == nil || ctx.Err() != nil || !op.takeDeadline() {
			return err
		}
	}
}

func (op *Operation) drainInTime(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if limit := op.limit(); limit == 0 {
		defer context.AfterFunc(op.untimed, cancel)()
	} else {
		ctx, cancel = context.WithDeadlineCause(ctx, op.begun.Add(limit), fmt.Errorf("it was not done within %v", limit.Round(time.Millisecond)))
		defer cancel()
	}
	return op.drain(ctx)
}

// withReasonsNotToRepeat keeps another failure from hiding those by which a roll or a script knows not to try again.
func (op *Operation) withReasonsNotToRepeat(ctx context.Context, err error) error {
	if cause := context.Cause(ctx); err != nil && reason.Cancelled.In(cause) && !reason.Cancelled.In(err) {
		err = fmt.Errorf("%w: %w", cause, err)
	}
	if err != nil && ctx.Err() == nil && !reason.CutOff.In(err) {
		op.askTargets(ctx)
	}
	if cut := op.checkAbandoned(op.gateway.State()); cut != nil && !reason.CutOff.In(err) {
		return errors.Join(cut, err)
	}
	return err
}

// limit is how long a drain may take, or zero.
func (op *Operation) limit() time.Duration { return cmp.Or(op.deadline, op.within) }

// Done is closed when the operation has ended.
func (op *Operation) Done() <-chan struct{} { return op.done }

// Err says why the operation is incomplete, once it is Done.
func (op *Operation) Err() error {
	<-op.done
	return op.err
}

func (op *Operation) finished() bool {
	select {
	case <-op.done:
		return true
	default:
		return false
	}
}

// Progress returns the figures so far, or the final ones.
func (op *Operation) Progress() Progress {
	op.mu.Lock()
	final := op.final
	op.mu.Unlock()
	if final != nil {
		return *final
	}
	s := op.gateway.State()
	p := op.soFar()
	p.Evicted, p.Unconfirmed = int(op.evicted.Load()), int(op.unconfirmed.Load())
	p.Ended, p.Handshakes = max(s.Ended-op.before.Ended-p.Evicted, 0), int(op.handshakes.Load())
	p.Moved, p.Aborted, p.Elapsed = s.Moved-op.before.Moved, s.Aborted-op.before.Aborted, time.Since(op.begun)
	switch {
	case op.isDrain:
		p.Remaining, p.Handshakes = max(s.Connections, s.Stragglers), s.GivenUp-op.before.GivenUp
	case p.Phase == WaitingForStragglers:
		p.Remaining = int(op.leftBehind.Load())
	case p.Phase != Done:
		p.Remaining = min(max(op.count-p.Moved, 0), s.Connections)
	}
	return p
}

// followPatience is how long a cancelled operation's report waits for stragglers.
const followPatience = time.Second

// withStragglers is the final Progress, with the connections that are just following buckets that it moved.
func (op *Operation) withStragglers(ctx context.Context) Progress {
	s := op.gateway.State()
	for begun := time.Now(); len(s.LeftBehind) > 0 && ctx.Err() == nil && time.Since(begun) < followPatience; s = op.gateway.State() {
		sleep(ctx, 5*time.Millisecond)
	}
	p := op.Progress()
	followed := s.Moved - op.before.Moved - p.Moved
	p.Moved, p.Remaining = p.Moved+followed, max(p.Remaining-followed, 0)
	return p
}
