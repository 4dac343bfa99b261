package pace

import (
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/placement"
)

const spotNotice = 15 * time.Second

// inTurn runs a drain's handoffs one after another, and returns when each began. It gives way as a drain does.
func inTurn(p *Pace, bursting func(at time.Duration) bool, freeze func(handoffs int) time.Duration) (began []time.Duration) {
	b := placement.Batch{Conns: Batch}
	for now := epoch; p.spent < p.total; {
		at := now.Sub(epoch)
		if (bursting(at) || p.Crowded(now)) && p.SurelyEndsIn(spotNotice-at) && !p.Late(now) || p.Due(b).After(now) {
			now = now.Add(ms)
			continue
		}
		p.Begin(now, b)
		frozen := freeze(len(began))
		began, now = append(began, at), now.Add(frozen)
		p.End(now, b, handoff.Decided{Outcome: handoff.Committed, Moved: Batch, Frozen: frozen})
	}
	return began
}

func calm(time.Duration) bool { return false }

func each(freeze time.Duration) func(int) time.Duration {
	return func(int) time.Duration { return freeze }
}

func TestDrainsThatShareTheirTargetsAreSpreadAsOne(t *testing.T) {
	for drains, want := range map[int]time.Duration{1: time.Second, 2: 2 * time.Second, 9: 3 * time.Second, 84: 3 * time.Second} {
		began := inTurn(OnNotice(epoch, Notice{Left: spotNotice, Others: drains - 1}, 1024), calm, each(5*ms))
		if last := began[len(began)-1]; (last - want).Abs() > 100*ms {
			t.Errorf("one of %d began its last handoff after %v, want %v", drains, last, want)
		}
	}
}

func TestADrainThatIsFastEnoughWaitsOutTwoBursts(t *testing.T) {
	bursting := func(at time.Duration) bool { return at < 2200*ms || 2700*ms < at && at < 4400*ms }
	began := inTurn(OnNotice(epoch, Notice{Left: spotNotice}, 60_000), bursting, each(3*ms))
	for _, at := range began[1:] { // the first shows its speed
		if bursting(at) {
			t.Fatalf("a handoff began after %v", at)
		}
	}
}

func TestNoBurstTakesTheSecondHalfOfANotice(t *testing.T) {
	endless := func(time.Duration) bool { return true }
	for _, c := range []struct {
		total, others        int
		used, freeze, latest time.Duration
	}{
		{60_000, 0, 0, 3 * ms, spotNotice / 2},
		{60_000, 0, 0, 5 * ms, spotNotice / 2},
		{3000, 0, 500 * ms, 5 * ms, spotNotice/2 - forEnding},
		{1024, 8, 2 * time.Second, 5 * ms, spotNotice/2 - forEnding},
		{1024, 8, 2 * time.Second, 200 * ms, spotNotice/2 - forEnding},
		{128, 0, 0, 5 * ms, time.Second},
	} {
		began := inTurn(OnNotice(epoch, Notice{c.used, spotNotice - c.used, c.others}, c.total), endless, each(c.freeze))
		if last := c.used + began[len(began)-1]; last > c.latest {
			t.Errorf("%+v: the last handoff began after %v", c, last)
		}
	}
}

func TestADrainRestsAfterAFreezeThatQueued(t *testing.T) {
	span := func(freeze func(int) time.Duration) time.Duration {
		began := inTurn(OnNotice(epoch, Notice{Left: spotNotice}, 1024), calm, freeze)
		return began[len(began)-1]
	}
	queued := span(func(handoffs int) time.Duration { return 5*ms + min(time.Duration(handoffs), 1)*55*ms })
	if far := span(each(60 * ms)); far > 1100*ms || queued < 2*far {
		t.Errorf("it took %v over a long path, and %v on crowded hosts", far, queued)
	}
}

func TestADrainThatWouldMissItsNoticeHurriesAtOnce(t *testing.T) {
	for total, hurries := range map[int]bool{20_000: false, 200_000: true} {
		p, now, b := OnNotice(epoch, Notice{Left: spotNotice}, total), epoch, placement.Batch{Conns: Batch}
		for range enoughToJudge / Batch {
			p.Begin(now, b)
			now = now.Add(5 * ms)
			p.End(now, b, handoff.Decided{Outcome: handoff.Committed, Moved: Batch, Frozen: 5 * ms})
		}
		if p.Pressed(now) != hurries {
			t.Errorf("%d at 12,800 a second have the terms %+v", total, p.terms(now))
		}
		if size := p.Size(b); size > Batch != hurries {
			t.Errorf("%d go in handoffs of %d", total, size)
		}
		p.Begin(now, b)
		if p.End(now, b, handoff.Decided{Outcome: handoff.Committed, Moved: Batch, Bytes: Batch * 2 * bytesPerConn}); p.Size(b) > Batch {
			t.Errorf("%d with much state go in handoffs of %d", total, p.Size(b))
		}
	}
}
