package drain

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/placement"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// A warnedGateway is one of 500, of which a sixth have been warned with it, and as many more may be later.
type warnedGateway struct {
	*swellingGateway
	moreAt    time.Time
	probes    atomic.Int32
	first     sync.Once
	firstAt   time.Time
	misplaced atomic.Bool
}

func (g *warnedGateway) isWarned(addr netip.Addr) bool {
	n := addr.As4()[3] % 6
	return n == 0 || n == 1 && time.Now().After(g.moreAt)
}

func (g *warnedGateway) Known() (all []fleet.Gateway) {
	for i := range 499 {
		addr := netip.AddrFrom4([4]byte{10, 1, byte(i >> 8), byte(i)})
		all = append(all, fleet.Gateway{Name: fmt.Sprint("other", i), Peer: steering.Peer{Addr: addr, Incarnation: 7}, Life: fleet.Alive, Mode: fleet.Serving})
		if g.isWarned(addr) {
			all[i].Mode = fleet.Draining
		}
	}
	return all
}

func (g *warnedGateway) Probe(_ context.Context, other fleet.Gateway) (placement.Target, error) {
	g.probes.Add(1)
	time.Sleep(300 * time.Millisecond)
	return placement.Target{Peer: other.Peer}, nil
}

func (g *warnedGateway) Intend(plan handoff.Intend) {
	g.first.Do(func() { g.firstAt = time.Now() })
	for _, m := range plan.Moves {
		if g.isWarned(m.Target.Addr) {
			g.misplaced.Store(true)
		}
	}
}

func TestAWarnedGatewayAsksItsTargetsWhileItWaitsForOthers(t *testing.T) {
	for _, c := range []struct {
		more, planned time.Duration
		probes        int32
	}{{time.Hour, 500 * time.Millisecond, 48}, {300 * time.Millisecond, time.Second, 96}} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			g := &warnedGateway{swellingGateway: holding(began.Add(time.Hour)), moreAt: began.Add(c.more)}
			op, _ := New(t.Context(), g, slog.New(slog.DiscardHandler)).Drain(t.Context(), Request{Deadline: 15 * time.Second, GoingDown: true})
			if err := op.Err(); err != nil || g.firstAt.Sub(began) > c.planned || g.probes.Load() != c.probes || g.misplaced.Load() {
				t.Errorf("%+v: it planned after %v and %d probes; a warned host was a target: %v; %v", c, g.firstAt.Sub(began), g.probes.Load(), g.misplaced.Load(), err)
			}
		})
	}
}

// A swampedGateway's first probes are answered by few.
type swampedGateway struct {
	*warnedGateway
	until time.Time
	got   map[netip.Addr]int
}

func (g swampedGateway) Probe(ctx context.Context, other fleet.Gateway) (placement.Target, error) {
	if time.Now().Before(g.until) && other.Addr.As4()[3]%5 != 0 {
		return placement.Target{}, errors.New("it is busy")
	}
	return g.warnedGateway.Probe(ctx, other)
}

func (g swampedGateway) Intend(plan handoff.Intend) {
	for _, m := range plan.Moves {
		if time.Now().Before(g.until) {
			g.got[m.Target.Addr]++
		}
	}
}

func TestTheFewTargetsThatAnswerGetEverythingOnlyIfTimeIsShort(t *testing.T) {
	for deadline, all := range map[time.Duration]bool{time.Minute: false, 3 * time.Second: true} {
		synctest.Test(t, func(t *testing.T) {
			never := time.Now().Add(time.Hour)
			g := swampedGateway{&warnedGateway{swellingGateway: holding(never), moreAt: never}, time.Now().Add(700 * time.Millisecond), map[netip.Addr]int{}}
			op, _ := New(t.Context(), g, slog.New(slog.DiscardHandler)).Drain(t.Context(), Request{Deadline: deadline, GoingDown: true})
			err, given := op.Err(), 0
			for _, n := range g.got {
				given += n
			}
			if err != nil || all && given != 1500 || !all && (given == 0 || given > 500) {
				t.Errorf("with %v, %d targets were given %d buckets: %v", deadline, len(g.got), given, err)
			}
		})
	}
}

// A burstingGateway is warned as a burst strikes, and counts what it does until that has passed.
type burstingGateway struct {
	*warnedGateway
	from, until   time.Time
	asked, handed atomic.Int32
}

func (g *burstingGateway) Traffic() Traffic {
	inBurst := min(max(time.Since(g.from), 0), g.until.Sub(g.from))
	return Traffic{uint64(1e4 * (time.Since(g.begun) + 2*inBurst).Seconds()), 4500}
}

func (g *burstingGateway) Probe(_ context.Context, other fleet.Gateway) (placement.Target, error) {
	if time.Now().Before(g.until) {
		g.asked.Add(1)
	}
	return placement.Target{Peer: other.Peer}, nil
}

func (g *burstingGateway) Handoff(buckets []steering.Bucket, patience int) handoff.Decided {
	if time.Now().Before(g.until) {
		g.handed.Add(int32(3 * len(buckets)))
	}
	return g.warnedGateway.Handoff(buckets, patience)
}

func TestAWarnedGatewayAsksOnlyOneTargetInABurstThatItCanWaitOut(t *testing.T) {
	for burst, waits := range map[time.Duration]bool{3 * time.Second: true, time.Hour: false} {
		synctest.Test(t, func(t *testing.T) {
			const known = 12 * time.Second // the usual traffic
			now := time.Now()
			g := &burstingGateway{warnedGateway: &warnedGateway{swellingGateway: holding(now), moreAt: now.Add(time.Hour)}, from: now.Add(known), until: now.Add(known + burst)}
			d := New(t.Context(), g, slog.New(slog.DiscardHandler))
			time.Sleep(known)
			op, _ := d.Drain(t.Context(), Request{Deadline: 15 * time.Second, GoingDown: true})
			if err := op.Err(); err != nil || op.Progress().Elapsed > 7500*time.Millisecond || waits && (g.asked.Load() > 1 || g.handed.Load() > 100) {
				t.Errorf("in a burst of %v it asked %d targets and moved %d; it ended after %v: %v", burst, g.asked.Load(), g.handed.Load(), op.Progress().Elapsed, err)
			}
		})
	}
}
