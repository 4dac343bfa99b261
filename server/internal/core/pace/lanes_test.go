package pace

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/placement"
)

var epoch = time.Unix(1e9, 0)

const ms, µs = time.Millisecond, time.Microsecond

// hosts are two gateways and the path between them. A handoff takes a round trip to be admitted. It then
// waits for one of the cores, works there for so long for each connection, and takes another for its vote.
type hosts struct {
	cores     int
	each, rtt time.Duration
	bucket    int
	throttled bool // for 60 ms in each 100
}

func (h hosts) capacity() float64 { return float64(h.cores) / h.each.Seconds() }

// drain returns connections a second, and the mean freeze.
func (h hosts) drain(p *Pace, begun time.Duration, total int) (rate float64, mean time.Duration) {
	type running struct{ admitted, ends time.Duration }
	var all []running
	b, free, random := placement.Batch{Conns: h.bucket}, make([]time.Duration, h.cores), rand.New(rand.NewPCG(1, 2))
	now, handoffs := begun, total/h.bucket
	for left := handoffs; left > 0 || len(all) > 0; all = all[1:] {
		for ; left > 0 && p.HasRoom(epoch.Add(now)); left-- {
			p.Begin(epoch.Add(now), b)
			core := slices.Index(free, slices.Min(free))
			start := max(free[core], now+h.rtt)
			if h.throttled && start%(100*ms) > 40*ms {
				start += 100*ms - start%(100*ms)
			}
			free[core] = start + time.Duration((0.5+random.Float64())*float64(h.each)*float64(h.bucket))
			all = append(all, running{now + h.rtt, free[core] + h.rtt})
		}
		slices.SortFunc(all, func(a, b running) int { return int(a.ends - b.ends) })
		now, mean = all[0].ends, mean+(all[0].ends-all[0].admitted)/time.Duration(handoffs)
		p.End(epoch.Add(now), b, handoff.Decided{Outcome: handoff.Committed, Moved: h.bucket, Frozen: now - all[0].admitted})
	}
	return float64(total) / (now - begun).Seconds(), mean
}

func neverLate() *Pace {
	p := FlatOut(epoch, time.Hour, 1e9)
	p.overdue = p.latest
	return p
}

func TestLanesUseWhatIsIdleAndBuildNoQueue(t *testing.T) {
	for name, c := range map[string]struct {
		hosts
		leastRate  float64
		mostFrozen time.Duration
	}{
		"many cores":        {hosts{cores: 8, each: 45 * µs, bucket: Batch}, 130_000, 5 * ms},
		"few cores":         {hosts{cores: 2, each: 45 * µs, bucket: Batch}, 42_000, 6 * ms},
		"slow cores":        {hosts{cores: 8, each: 300 * µs, bucket: Batch}, 21_000, 30 * ms},
		"an emulated guest": {hosts{cores: 2, each: 3 * ms, bucket: Batch}, 600, 200 * ms},
		"a long path":       {hosts{cores: 8, each: 45 * µs, rtt: 20 * ms, bucket: Batch}, 25_000, 25 * ms},
		"large buckets":     {hosts{cores: 8, each: 45 * µs, bucket: 500}, 60_000, 35 * ms},
		"throttled workers": {hosts{cores: 8, each: 45 * µs, bucket: Batch, throttled: true}, 30_000, 15 * ms},
	} {
		rate, frozen := c.drain(neverLate(), 0, 200_000)
		if t.Logf("%s: %.0f of %.0f a second, frozen for %v", name, rate, c.capacity(), frozen); rate < c.leastRate || frozen > c.mostFrozen {
			t.Errorf("%s: want %.0f a second, and %v", name, c.leastRate, c.mostFrozen)
		}
	}
}

func TestABadStartDoesNotSetThePace(t *testing.T) {
	p := neverLate()
	hosts{cores: 2, each: 500 * µs, bucket: Batch}.drain(p, 0, 2000)
	warm := hosts{cores: 2, each: 45 * µs, bucket: Batch}
	warm.drain(p, 0, 60_000)
	if _, frozen := warm.drain(p, 0, 10_000); frozen > 6*ms {
		t.Errorf("freezes still take %v", frozen)
	}
}

func TestOnlyADrainThatMustChoosePutsTimeBeforeStall(t *testing.T) {
	h := hosts{cores: 2, each: 45 * µs, bucket: Batch}
	_, early := h.drain(OnNotice(epoch, Notice{Left: time.Minute}, 20_000), 0, 20_000)
	_, last := h.drain(OnNotice(epoch, Notice{Left: time.Minute}, 20_000), 50*time.Second, 20_000)
	if early > 6*ms || last < 4*early || last > longestBudget {
		t.Errorf("a freeze took %v, and %v when time was running out", early, last)
	}
}

func TestRefusalsOpenNoLanes(t *testing.T) {
	p, b := neverLate(), placement.Batch{Conns: Batch}
	for range 100 {
		p.Begin(epoch, b)
		p.End(epoch, b, handoff.Decided{Outcome: handoff.Refused})
	}
	if open := p.lanes.within(usual); open > usual.least {
		t.Errorf("%v are open", open)
	}
}

func TestConnectionsWithMuchStateMoveFewAtATime(t *testing.T) {
	p, piece := neverLate(), placement.Batch{Conns: 10}
	first := p.Size(piece)
	after := func(bytesEach int) int {
		for range 50 {
			p.Begin(epoch, piece)
			p.End(epoch, piece, handoff.Decided{Outcome: handoff.Committed, Moved: piece.Conns, Bytes: piece.Conns * bytesEach})
		}
		return p.Size(piece)
	}
	if heavy, light := after(100<<10), after(100); first >= Batch || heavy*100<<10 > 512<<10 || light != Batch {
		t.Errorf("a handoff took %d at first, %d with much state, and %d with little", first, heavy, light)
	}
}

func TestCoarseTimersDoNotSlowALargeDrain(t *testing.T) {
	p, b := OnNotice(epoch, Notice{Left: 15 * time.Second}, 1_000_000), placement.Batch{Conns: Batch}
	for now := epoch; now.Sub(epoch) <= time.Second; now = now.Add(2 * ms) {
		for !p.Due(b).After(now) {
			p.Begin(now, b)
		}
	}
	if p.spent < 200_000 {
		t.Errorf("%d could begin in the first second", p.spent)
	}
}
