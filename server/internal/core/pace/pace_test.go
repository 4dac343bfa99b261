package pace

import (
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/placement"
)

func TestWhatALoanLeavesKeepsItsTurn(t *testing.T) {
	begun, batch := time.Unix(1, 0), placement.Batch{Conns: 100}
	p := SpreadOver(begun, time.Hour, 1000)
	due := p.Due(batch)
	for range 2 {
		if p.Rush(true); !p.Due(batch).Equal(begun) {
			t.Fatalf("a loan is due after %v", p.Due(batch).Sub(begun))
		}
	}
	if p.Rush(false); !p.Due(batch).Equal(due) {
		t.Errorf("afterwards it is due after %v, want %v", p.Due(batch).Sub(begun), due.Sub(begun))
	}
}

func TestADrainsOwnSpeedSaysWhetherItHasTimeToSpare(t *testing.T) {
	for _, c := range []struct {
		freeze time.Duration
		atOnce int
		spare  bool
	}{
		{14 * time.Millisecond, 4, true}, // 18,000 a second
		{14 * time.Millisecond, 1, false},
		{56 * time.Millisecond, 4, false},
	} {
		now := time.Now()
		p, b := OnNotice(now, Notice{Left: 15 * time.Second}, 60_000), placement.Batch{Conns: Batch}
		if p.SurelyEndsIn(time.Hour) {
			t.Fatal("it is sure before anything has moved")
		}
		for range 3 {
			for range c.atOnce {
				p.Begin(now, b)
			}
			now = now.Add(c.freeze)
			for range c.atOnce {
				p.End(now, b, handoff.Decided{Outcome: handoff.Committed, Moved: Batch, Frozen: c.freeze})
			}
			now = now.Add(time.Second) // a rest says nothing of the hosts
		}
		if got := p.SurelyEndsIn(12 * time.Second); got != c.spare {
			t.Errorf("%+v: it has time to spare: %v", c, got)
		}
	}
}
