package scale

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/failover"
	members "github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/placement"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/daemon/planner"
	"github.com/tidewater/relay/server/internal/kernel/tick"
)

// standInBeat is how often an agent checks its record.
const standInBeat = 500 * time.Millisecond

var silent = slog.New(slog.DiscardHandler)

// A standIn is what every daemon has, for one boot.
type standIn struct {
	store    *store.Store
	planner  *planner.Planner
	powerOff context.CancelFunc
}

// start returns the context of the boot.
func (d *standIn) start(ctx context.Context, all *standIns, self placement.Daemon) (context.Context, error) {
	s, err := all.run.dialStore()
	if err != nil {
		return nil, err
	}
	ctx, powerOff := context.WithCancel(tick.Apart(ctx))
	context.AfterFunc(ctx, func() { s.Close() })
	p := planner.New(self, s, all.layout.Buckets, silent)
	*d = standIn{s, p, powerOff}
	all.mu.Lock()
	all.planners = append(all.planners, p)
	all.mu.Unlock()
	all.running.Go(func() { p.Run(ctx) })
	return ctx, insist(ctx, func() error { _, err := s.Layout(ctx); return err })
}

func awaitFirst(ctx context.Context, name string, read <-chan struct{}) error {
	select {
	case <-read:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(time.Minute):
		return fmt.Errorf("%s could not read the fleet in a minute", name)
	}
}

// A standInGateway deals with the store as an agent does. As a successor it asks no planner who holds its buckets' connections.
type standInGateway struct {
	standIn
	all      *standIns
	name     string
	self     steering.Peer
	memory   atomic.Pointer[store.Memory]
	lastBoot *store.Memory

	mu           sync.Mutex
	registration *store.Registration
	doubtful     bool // it must join again
}

func (g *standInGateway) boot(ctx context.Context) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	ctx, err := g.start(ctx, g.all, placement.Daemon{Addr: g.self.Addr})
	if err != nil {
		return err
	}
	g.self.Incarnation, g.registration = rand.Uint64()|2, nil
	g.lastBoot = g.memory.Swap(&store.Memory{Layout: g.all.layout})
	d, self, read, called := g.standIn, g.self, make(chan struct{}), make(chan struct{}, 1)
	hasRead := sync.OnceFunc(func() { close(read) })
	apply := func(u store.Update) {
		m := store.Memory{Layout: g.all.layout}
		m.Take(u)
		g.memory.Store(&m)
		d.planner.See(u)
		if hasRead(); slices.Contains(u.Called, self) && len(called) == 0 {
			called <- struct{}{}
		}
	}
	g.all.running.Go(func() { d.store.FollowMembers(ctx, store.Follower{Log: silent, Prepare: g.remind, Apply: apply}) })
	g.all.running.Go(func() { d.store.AwaitName(ctx, g.name, self.Addr); d.store.StayPresent(ctx, g.name) })
	if err := awaitFirst(ctx, g.name, read); err != nil {
		return err
	}
	if err := insist(ctx, func() error { return g.join(ctx) }); err != nil {
		return fmt.Errorf("%s could not join: %w", g.name, err)
	}
	g.all.running.Go(func() { g.beat(ctx, called) })
	return nil
}

func (g *standInGateway) remind(ctx context.Context) (store.Generation, error) {
	m := *g.memory.Load()
	if m.Generation == "" && g.lastBoot != nil {
		self, _ := g.lastBoot.Members.Named(g.name)
		if err := g.store.RemindAfterBoot(ctx, *g.lastBoot, members.Members{Gateways: []members.Gateway{self}}, func() {}); err != nil {
			return "", err
		}
	}
	return g.store.Remind(ctx, m, func() steering.Epoch { return 0 })
}

// join ends with a write of its holdings, in which it claims whatever it has been dealt.
func (g *standInGateway) join(ctx context.Context) (err error) {
	defer func() { g.doubtful = err != nil }()
	taken := false
	if g.registration != nil {
		taken, _ = g.registration.TakeShares(ctx, g.all.layout.Buckets) // any trouble shows again below
	}
	if !taken {
		if _, err := g.remind(ctx); err != nil {
			return err
		}
		joined, err := g.store.Join(ctx, store.JoinRequest{Name: g.name, Self: g.self, Buckets: g.all.layout.Buckets})
		if err != nil {
			return err
		}
		g.registration = joined
	}
	h := g.registration.Holdings
	h.Claims, h.Inherited, h.CommittedAt = withClaims(h.Claims, h.Inherited), nil, 0
	return g.registration.Write(ctx, failover.Write{Holdings: h})
}

func withClaims(claims, more []steering.Claim) []steering.Claim {
	all := slices.Concat(more, claims)
	slices.SortStableFunc(all, func(a, b steering.Claim) int { return cmp.Compare(a.Bucket, b.Bucket) })
	return slices.CompactFunc(all, func(a, b steering.Claim) bool { return a.Bucket == b.Bucket })
}

func (g *standInGateway) beat(ctx context.Context, called <-chan struct{}) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-called:
		case <-time.After(tick.WithinFor(ctx, standInBeat)):
		}
		g.check(ctx)
	}
}

func (g *standInGateway) check(ctx context.Context) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if ctx.Err() != nil {
		return
	}
	err := store.ErrConflict
	if !g.doubtful {
		err = g.registration.Check(ctx)
	}
	if errors.Is(err, store.ErrConflict) {
		err = g.join(ctx)
	}
	if g.all.checks.Add(1); err != nil && ctx.Err() == nil {
		g.all.failed.Add(1)
	}
}

// write stores its records, as edit changes them.
func (g *standInGateway) write(ctx context.Context, edit func(*failover.Write)) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.writeLocked(ctx, edit)
}

func (g *standInGateway) writeLocked(ctx context.Context, edit func(*failover.Write)) error {
	return insist(ctx, func() error {
		if g.doubtful {
			if err := g.join(ctx); err != nil {
				return err
			}
		}
		w := failover.Write{Holdings: g.registration.Holdings}
		w.Holdings.CommittedAt = 0
		edit(&w)
		err := g.registration.Write(ctx, w)
		g.doubtful = err != nil
		return err
	})
}

func (g *standInGateway) setMode(ctx context.Context, mode members.Mode) error {
	return g.write(ctx, func(w *failover.Write) {
		w.Gateway = new(g.registration.Gateway)
		w.Gateway.Mode = mode
	})
}

// take claims buckets that it has just been handed, if it is serving.
func (g *standInGateway) take(ctx context.Context, claims []steering.Claim) (bool, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.registration == nil || !g.registration.Gateway.TakesBuckets() {
		return false, nil
	}
	committed := time.Now().UnixNano()
	return true, g.writeLocked(ctx, func(w *failover.Write) {
		w.Holdings.Claims, w.Holdings.CommittedAt = withClaims(w.Holdings.Claims, claims), committed
	})
}

// A standInFront follows the claims, answers barriers and plans. It has no failure detector.
type standInFront struct {
	standIn
	all     *standIns
	self    members.Front
	members atomic.Pointer[members.Members]

	mu    sync.Mutex
	table []steered // of the first alone
}

type steered struct {
	to    [4]byte
	epoch steering.Epoch
}

func (f *standInFront) boot(ctx context.Context) error {
	ctx, err := f.start(ctx, f.all, placement.Daemon{Addr: f.self.Addr, Front: true})
	if err == nil {
		err = insist(ctx, func() error { return f.store.AddFront(ctx, f.self) })
	}
	if err != nil {
		return err
	}
	if f == f.all.fronts[0] {
		f.table = make([]steered, f.all.layout.Buckets)
	}
	read, barriers := make(chan struct{}), make(chan store.Revision, 1)
	hasRead := sync.OnceFunc(func() { close(read) })
	apply := func(u store.Update) {
		if f.steer(u.Holdings); u.MembersChanged {
			f.members.Store(&u.Members)
			f.planner.See(u)
		}
		if hasRead(); u.Barrier {
			select {
			case <-barriers:
			default:
			}
			barriers <- store.Revision{Generation: u.Generation, Number: u.Revision}
		}
	}
	f.all.running.Go(func() { f.store.FollowSteering(ctx, f.all.layout.Buckets, store.Follower{Log: silent, Apply: apply}) })
	f.all.running.Go(func() { f.report(ctx, barriers) })
	return awaitFirst(ctx, f.self.Name, read)
}

func (f *standInFront) report(ctx context.Context, barriers <-chan store.Revision) {
	for {
		select {
		case <-ctx.Done():
			return
		case reached := <-barriers:
			_ = store.Retry(ctx, func() error { return f.store.ReportProgress(ctx, f.self.Name, store.Progress{Reached: reached}) }) // it fails only once ctx has ended
		}
	}
}

func (f *standInFront) steer(all []steering.Holdings) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, h := range all {
		if c := (commit{h.Owner.Addr.String(), h.CommittedAt}); c.At != 0 {
			lag := time.Since(time.Unix(0, c.At))
			f.all.mu.Lock()
			f.all.lags[c] = append(f.all.lags[c], lag)
			f.all.mu.Unlock()
		}
		for _, c := range h.Claims {
			if f.table != nil && c.Epoch > f.table[c.Bucket].epoch {
				f.table[c.Bucket] = steered{h.Owner.Addr.As4(), c.Epoch}
			}
		}
	}
}

func (f *standInFront) steersToNone(of map[netip.Addr]bool) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if b := slices.IndexFunc(f.table, func(s steered) bool { return of[netip.AddrFrom4(s.to)] }); b >= 0 {
		return fmt.Errorf("bucket %d has no successor", b)
	}
	return nil
}
