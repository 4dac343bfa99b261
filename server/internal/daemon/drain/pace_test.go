package drain

import (
	"net/netip"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/pace"
	"github.com/tidewater/relay/server/internal/core/placement"
	"github.com/tidewater/relay/server/internal/core/steering"
)

var (
	epoch   = time.Unix(1e9, 0)
	targets = []placement.Target{{Peer: steering.Peer{Addr: netip.MustParseAddr("10.0.0.2")}}, {Peer: steering.Peer{Addr: netip.MustParseAddr("10.0.0.3")}}}
)

// A start is one handoff of a drain that was played.
type start struct {
	at time.Duration
	placement.Batch
}

type starts []start

func (all starts) last() time.Duration { return all[len(all)-1].at }

func (all starts) moved(from, to time.Duration) (conns int) {
	for _, s := range all {
		if from <= s.at && s.at < to {
			conns += s.Conns
		}
	}
	return conns
}

// play drains total connections on a clock of its own, one handoff each millisecond at most.
func play(within time.Duration, total int, bursting func(at time.Duration) bool) starts {
	return playAt(total, bursting, func(work int) *pace.Pace {
		if within > 0 {
			return pace.SpreadOver(epoch, within, work)
		}
		return pace.FlatOut(epoch, pace.DrainSlack, total)
	})
}

func playAt(total int, bursting func(at time.Duration) bool, newPace func(work int) *pace.Pace) (all starts) {
	var loads []steering.Load
	for left := total; left > 0; left -= 60 {
		loads = append(loads, steering.Load{Bucket: steering.Bucket(len(loads)), Conns: min(left, 60)})
	}
	plan, pacer := newPlan(placement.Spread(loads, targets, grain)), newPace(pace.Work(total, len(loads)))
	for at := time.Duration(0); plan.remains(); at += time.Millisecond {
		if b, rest, _ := choose(epoch.Add(at), plan, pacer, &credit{waived: true}, bursting(at)); rest == 0 {
			all = append(all, start{at, b})
			pacer.End(epoch.Add(at+time.Millisecond), b, handoff.Decided{Outcome: handoff.Committed, Moved: b.Conns, Frozen: time.Millisecond})
		}
	}
	return all
}

func never(time.Duration) bool  { return false }
func always(time.Duration) bool { return true }

func TestIdleHostsAreDrainedAtOnce(t *testing.T) {
	if last := play(0, 60_000, never).last(); last > time.Second {
		t.Errorf("the last handoff started after %v", last)
	}
}

func TestNothingMovesInABurstThatCanBeWaitedOut(t *testing.T) {
	const first, second, length = 100 * time.Millisecond, 2500 * time.Millisecond, 2 * time.Second
	inBurst := func(at time.Duration) bool {
		return first <= at && at < first+length || second <= at && at < second+length
	}
	for within, end := range map[time.Duration]time.Duration{0: 6 * time.Second, 30 * time.Second: 18 * time.Second} {
		all := play(within, 60_000, inBurst)
		if moved := all.moved(first, first+length) + all.moved(second, second+length); moved > 0 || all.last() > end {
			t.Errorf("within %v: %d moved in the bursts, and the last after %v", within, moved, all.last())
		}
	}
}

func TestHostsThatStayBusyAreStillDrainedIn30Seconds(t *testing.T) {
	all := play(0, 60_000, always)
	if all.last() > 24*time.Second {
		t.Errorf("the last handoff started after %v", all.last())
	}
	for at := time.Duration(0); at < all.last(); at += time.Second {
		if moved := all.moved(at, at+time.Second); moved > pace.SteadyRate*11/10 {
			t.Errorf("%d moved in the second from %v", moved, at)
		}
	}
}

func TestAFewConnectionsHardlyWait(t *testing.T) {
	if last := play(0, 200, always).last(); last > 200*time.Millisecond {
		t.Errorf("the last handoff started after %v", last)
	}
}

func TestADeadlineBoundsTheDrainOnBothSides(t *testing.T) {
	const within = 20 * time.Second
	for _, total := range []int{1, 300, 60_000} {
		for name, busy := range map[string]func(time.Duration) bool{"idle": never, "busy": always} {
			if last := play(within, total, busy).last(); last < within/2 || last > within*4/5 {
				t.Errorf("%d connections on %s hosts: the last handoff started after %v", total, name, last)
			}
		}
	}
}

func TestAShortDrainLeavesTimeToFindThatAFrontIsDead(t *testing.T) {
	for _, within := range []time.Duration{7 * time.Second, 10 * time.Second} {
		if left := within - play(within, 6000, always).last(); left < 2750*time.Millisecond {
			t.Errorf("within %v, the last handoff left the fronts %v", within, left)
		}
	}
}

func TestASlowDrainOfFewConnectionsMovesSomeEarly(t *testing.T) {
	const within, conns = 5 * time.Minute, 100
	loads := make([]steering.Load, 1365)
	for i := range loads {
		if loads[i].Bucket = steering.Bucket(i); i < conns {
			loads[i].Conns, loads[i].Worker = 1, 1
		}
	}
	plan, pacer := newPlan(placement.Spread(loads, targets[:1], grain)), pace.SpreadOver(epoch, within, pace.Work(conns, len(loads)))
	var all starts
	for at := time.Duration(0); plan.remains(); at += 10 * time.Millisecond {
		if b, rest, _ := choose(epoch.Add(at), plan, pacer, &credit{waived: true}, false); rest == 0 {
			all = append(all, start{at, b})
		}
	}
	if early := all.moved(0, 20*time.Second); early == 0 || early > conns/3 || all.last() < within/2 {
		t.Errorf("%d moved in the first 20 s, and the last handoff started after %v", early, all.last())
	}
}

func TestADrainOnNoticeBeginsAtOnceAndUsesTheTimeThatItCanSpare(t *testing.T) {
	const s = time.Second
	for _, c := range []struct {
		notice, ends time.Duration
		total        int
	}{
		{30 * s, 10 * s, 60_000},
		{15 * s, 5 * s, 60_000},
		{30 * s, 3 * s, 3000},
		{5 * time.Minute, 10 * s, 60_000},
		{2 * s, 0, 3000},
	} {
		onNotice := func(work int) *pace.Pace { return pace.OnNotice(epoch, pace.Notice{Left: c.notice}, work) }
		all := playAt(c.total, never, onNotice)
		if all[0].at > s/10 || (all.last()-c.ends).Abs() > s/5 || c.ends > 0 && all.moved(0, c.ends/2) > c.total*55/100 {
			t.Errorf("%+v: handoffs started from %v to %v, with %d moved at half time", c, all[0].at, all.last(), all.moved(0, c.ends/2))
		}
		if last := playAt(c.total, always, onNotice).last(); last > c.notice/2+s/10 {
			t.Errorf("%+v: in an endless burst, the last started after %v", c, last)
		}
	}
}
