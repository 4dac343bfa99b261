package agent_test

import (
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math/bits"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/placement"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/testkit/agenttest"
)

// A loss plays the fronts: it follows the claims, and gives the verdicts on gateways that have lost their power.
type loss struct {
	*agenttest.Fleet
	t       testing.TB
	store   *store.Store
	buckets uint32
	lost    []*agenttest.Gateway

	mu     sync.Mutex
	claims []steering.Epoch
	taken  int // buckets with a later claim than their first
}

func startLoss(t testing.TB, gateways, lost, bucketsEach int) *loss {
	l := &loss{t: t, buckets: 1 << bits.Len(uint(gateways*bucketsEach-1))}
	l.Fleet = agenttest.StartLarge(t, gateways, l.buckets)
	l.store, l.lost, l.claims = l.Admin().Store(), l.Gateways[:lost], make([]steering.Epoch, l.buckets)
	read, following := make(chan struct{}), sync.WaitGroup{}
	t.Cleanup(following.Wait)
	hasRead := sync.OnceFunc(func() { close(read) })
	following.Go(func() {
		l.store.FollowSteering(t.Context(), l.buckets, store.Follower{Log: slog.New(slog.DiscardHandler), Apply: func(u store.Update) { l.steer(u); hasRead() }})
	})
	<-read
	return l
}

func (l *loss) steer(u store.Update) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, h := range u.Holdings {
		for _, c := range h.Claims {
			if c.Epoch > 1 && l.claims[c.Bucket] <= 1 {
				l.taken++
			}
			l.claims[c.Bucket] = max(l.claims[c.Bucket], c.Epoch)
		}
	}
}

// judge changes the records of the lost.
func (l *loss) judge(change func(*fleet.Gateway)) {
	l.Eventually(func() error {
		members, err := l.store.Members(l.t.Context())
		e, unread := l.store.Evidence(l.t.Context())
		if err := errors.Join(err, unread); err != nil {
			return err
		}
		var verdicts []failover.Verdict
		for _, lost := range l.lost {
			from, _ := members.Named(lost.Name)
			v := failover.Verdict{From: from, To: from}
			if change(&v.To); v.To != from {
				verdicts = append(verdicts, v)
			}
		}
		if stored, err := l.store.Record(l.t.Context(), e, verdicts...); len(stored) < len(verdicts) {
			return fmt.Errorf("some verdicts were refused: %w", err)
		}
		return nil
	})
}

func (l *loss) powerOff() {
	for _, g := range l.lost {
		g.StopAgent()
	}
}

// awaitSuccessors marks the lost as unheard, and returns once the fronts could steer all their buckets elsewhere.
func (l *loss) awaitSuccessors() {
	l.judge(func(g *fleet.Gateway) { g.Unheard = 1 })
	orphans := 0
	for b := range int(l.buckets) {
		if b%len(l.Gateways) < len(l.lost) { // as in placement.Deal
			orphans++
		}
	}
	l.Eventually(func() error {
		l.mu.Lock()
		defer l.mu.Unlock()
		if l.taken != orphans {
			return fmt.Errorf("%d of %d buckets have a successor", l.taken, orphans)
		}
		return nil
	})
}

// awaitResets declares the lost dead, and returns once no running gateway keeps a bucket quiet for them.
func (l *loss) awaitResets() {
	l.judge(func(g *fleet.Gateway) { g.Life = fleet.Dead })
	for _, g := range l.Gateways[len(l.lost):] {
		l.Eventually(func() error {
			if n := g.QuietBuckets(); n > 0 {
				return fmt.Errorf("%s keeps %d buckets quiet", g.Name, n)
			}
			return nil
		})
	}
}

// agents parts the survivors into the planners and the rest.
func (l *loss) agents() (planners, others []*agenttest.Gateway) {
	members, err := l.store.Members(l.t.Context())
	if err != nil {
		l.t.Fatal(err)
	}
	members.Gateways = slices.DeleteFunc(members.Gateways, func(g fleet.Gateway) bool {
		return slices.ContainsFunc(l.lost, func(lost *agenttest.Gateway) bool { return lost.Name == g.Name })
	})
	chosen, _ := placement.Planners(members)
	for _, g := range l.Gateways[len(l.lost):] {
		if slices.Contains(chosen, placement.Daemon{Addr: g.Addr}) {
			planners = append(planners, g)
		} else {
			others = append(others, g)
		}
	}
	return planners, others
}

func censuses(gateways []*agenttest.Gateway) (n int) {
	for _, g := range gateways {
		n += strings.Count(g.Log(), "read a census")
	}
	return n
}

func TestAnOrdinaryAgentReadsNoCensus(t *testing.T) {
	l := startLoss(t, 30, 5, 32)
	planners, others := l.agents()
	before := censuses(others) // while the fleet was booting, any of them may have been a planner
	l.powerOff()
	l.awaitSuccessors()
	l.awaitResets()
	if read := censuses(others) - before; read > 0 || len(others) != 9 || censuses(planners) == 0 {
		t.Errorf("%d ordinary agents read %d censuses, and the planners %d", len(others), read, censuses(planners))
	}
}

func TestAFleetRecoversThoughEveryPlannerIsStopped(t *testing.T) {
	l := startLoss(t, 20, 1, 32)
	planners, _ := l.agents()
	l.powerOff()
	for _, g := range planners {
		g.StopAgent()
	}
	l.awaitSuccessors()
	l.awaitResets()
}

func TestAFleetRecoversThoughNoPlannerReachesTheStore(t *testing.T) {
	l := startLoss(t, 20, 1, 32)
	planners, _ := l.agents()
	l.powerOff()
	for _, g := range planners {
		t.Cleanup(g.CutFromStore())
	}
	l.awaitSuccessors()
	l.awaitResets()
}

var (
	lossGateways = flag.Int("gateways", 128, "in BenchmarkLosingASixth")
	lossBuckets  = flag.Int("buckets-each", 2048, "in BenchmarkLosingASixth, before their sum is rounded up to a power of two")
)

// Real agents and a real store share one process, with no datapath and no front. Run it with -benchtime 1x.
func BenchmarkLosingASixth(b *testing.B) {
	l := startLoss(b, *lossGateways, (*lossGateways+5)/6, *lossBuckets)
	l.powerOff()
	time.Sleep(10 * time.Second) // until the last to boot has had its look at the store
	read := censuses(l.Gateways)
	for _, phase := range []struct {
		name string
		run  func()
	}{{"successors", l.awaitSuccessors}, {"resets", l.awaitResets}} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		began, sent := time.Now(), l.SentByStore()
		phase.run()
		runtime.ReadMemStats(&after)
		b.ReportMetric(time.Since(began).Seconds(), "s-to-"+phase.name)
		b.ReportMetric(float64(l.SentByStore()-sent)/1e6, "MB-sent-to-"+phase.name)
		b.ReportMetric(float64(after.TotalAlloc-before.TotalAlloc)/1e6, "MB-allocated-to-"+phase.name)
	}
	b.ReportMetric(float64(censuses(l.Gateways)-read), "censuses")
}
