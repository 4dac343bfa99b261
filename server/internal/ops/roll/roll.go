// Package roll patches a fleet, a few gateways or fronts at a time. It runs in the
// operator's process, and keeps its state in the store so that it can resume.
//
//	each turn:  drain ─> lock out ─> hook ─> healthy ─> undrain
//	            (turn.go)           (hook/)  (health.go)
//
// Package rollplan says whose turn is next. Two rules keep a hook away from
// clients. It starts only once the store has locked its gateway out, which
// takes a drained gateway and forbids an undrain. And it is ended before the
// roll's lock can pass to anybody else, who alone could lift that lockout.
package roll

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/rollplan"
	"github.com/tidewater/relay/server/internal/ops/admin"
)

// Config is what the operator asks for.
type Config struct {
	Hook   string
	Names  []string // of gateways and fronts; none means all
	Only   string   // "gateways", or "fronts" for the hosts that are nothing else; empty means both
	Except []string
	Resume bool // take up the unfinished roll, though its hook was another

	Parallel int
	Reserve  func(gateways int) int // how many must be left serving, in a fleet of that size

	// These are for each drain.
	Within, Deadline time.Duration
	Evict            int

	HookTimeout, HealthTimeout, LockTimeout time.Duration
	HealthyFor                              time.Duration
	Reboots                                 bool // a gateway is not healthy until it has
	RebootsUnsaid                           bool // the operator has not said whether the hook reboots

	// Stop, once closed, lets the hooks that have begun finish, and starts no more.
	Stop <-chan struct{}
	Say  func(string) // is called concurrently
}

type roll struct {
	Config
	fleet   *admin.Client
	record  *record
	members atomic.Pointer[fleet.Members]
	voters  store.Voters  // as they were when it began
	addrs   sync.Map      // all the []netip.Addr of each host that has answered, by name
	changed chan struct{} // the members have

	running context.Context // ends when no more hooks may begin
	stop    context.CancelCauseFunc

	// The rest belong to the loop.
	inbox          chan func()
	plan           *rollplan.Plan
	seen           map[string]observation
	out            map[string]bool
	lastTurn       time.Time
	patched, total int
	result         Result
}

// Run rolls the fleet, or resumes a roll. If ctx ends, it ends the hooks and returns.
func Run(ctx context.Context, client *admin.Client, c Config) (Result, error) {
	r := &roll{
		Config: c, fleet: client, changed: make(chan struct{}, 1), inbox: make(chan func()), out: map[string]bool{},
		result: Result{Patched: []string{}, Left: []string{}, Skipped: map[string]string{}, Failed: map[string]string{}},
	}
	begun := time.Now()
	err := r.run(ctx)
	r.result.Seconds = time.Since(begun).Seconds()
	return r.result, err
}

var errInterrupted = errors.New("it was interrupted")

func (r *roll) run(ctx context.Context) error {
	var background sync.WaitGroup
	ctx, abort := context.WithCancelCause(ctx)
	r.running, r.stop = context.WithCancelCause(ctx)
	defer abort(nil)
	go r.watchStop(ctx)

	members, err := r.fleet.Members(r.running)
	if err != nil {
		return err
	}
	r.members.Store(&members)
	chosen, err := r.choose(members)
	if err != nil {
		return err
	}
	if r.voters, err = r.readVoters(r.running); err != nil {
		return err
	}
	if r.record, err = openRecord(r.running, r.fleet.Store(), r.LockTimeout, r.Say); err != nil {
		return err
	}
	defer r.record.release(ctx)
	defer background.Wait()
	defer abort(nil)
	background.Go(func() { abort(r.record.keep(ctx)) })
	background.Go(func() {
		r.fleet.Store().FollowMembers(ctx, store.Follower{Log: slog.New(slog.DiscardHandler), Apply: r.follow})
	})

	if err := r.beginOrResume(ctx, chosen); err != nil {
		return err
	}
	if err := r.findLostTurns(ctx); err != nil {
		return err
	}
	r.prepare(ctx, members)
	r.loop(ctx)
	return r.conclude(ctx)
}

func (r *roll) watchStop(ctx context.Context) {
	select {
	case <-r.Stop:
		r.stop(errInterrupted)
	case <-ctx.Done():
	}
}

func (r *roll) follow(u store.Update) {
	r.members.Store(&u.Members)
	select {
	case r.changed <- struct{}{}:
	default:
	}
}

func (r *roll) prepare(ctx context.Context, members fleet.Members) {
	record := r.record.snapshot()
	waiting := slices.DeleteFunc(slices.Clone(record.Gateways), func(name string) bool { return record.Turns[name].Step == fleet.Patched })
	r.total, r.patched = len(record.Gateways), len(record.Gateways)-len(waiting)
	limits := rollplan.Limits{Parallel: r.Parallel, Reserve: max(r.Reserve(len(members.Gateways)), 1)}
	r.Say(fmt.Sprintf("rolling %d hosts, up to %d at once, and keeping %d gateways serving", len(waiting), limits.Parallel, limits.Reserve))

	r.plan = rollplan.New(limits, waiting)
	r.seen, r.lastTurn = r.observe(r.running, r.unconfirmed()), time.Now()
	r.resume(ctx, record.Turns)
}

// Abandon forgets an unfinished roll, and returns what it had come to. It changes no gateway.
func Abandon(ctx context.Context, client *admin.Client, say func(string)) (fleet.Roll, error) {
	if _, err := client.Members(ctx); err != nil {
		return fleet.Roll{}, err
	}
	record, err := openRecord(ctx, client.Store(), MinLockTimeout, say)
	if err != nil {
		return fleet.Roll{}, err
	}
	defer record.release(ctx)
	last := record.snapshot()
	return last, record.end(ctx)
}
