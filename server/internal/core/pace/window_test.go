package pace

import (
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/placement"
)

var epoch = time.Unix(1e9, 0)

// settle keeps p's window full for a while, and returns how many handoffs then run at once.
func settle(p *Pace, now time.Time, outcome handoff.Outcome, frozen func(atOnce int) time.Duration) (atOnce int) {
	b := placement.Batch{Conns: Batch}
	for range 100 {
		for atOnce = 0; p.HasRoom(now); atOnce++ {
			p.Begin(now, b)
		}
		for range atOnce {
			p.End(now, b, handoff.Decided{Outcome: outcome, Moved: Batch, Frozen: frozen(atOnce)})
		}
	}
	return atOnce
}

func TestFewerAreFrozenAtOnceWhileFreezesAreLong(t *testing.T) {
	p := FlatOut(epoch, time.Hour, 1e9)
	after := func(frozen time.Duration) int {
		return Batch * settle(p, epoch, handoff.Committed, func(int) time.Duration { return frozen })
	}
	if quick, slow, again := after(time.Millisecond), after(90*time.Millisecond), after(time.Millisecond); quick != widestWindow || slow > 128 || again != widestWindow {
		t.Errorf("%d were frozen at once, then %d, and then %d", quick, slow, again)
	}
}

func TestALateDrainGoesFasterButDoesNotSwampHostsThatAreFull(t *testing.T) {
	full := func(atOnce int) time.Duration { return time.Duration(atOnce) * 4 * time.Millisecond }
	early := settle(ToMeet(epoch, time.Minute, 16_000*Batch), epoch, handoff.Committed, full)
	late := settle(ToMeet(epoch, time.Minute, 16_000*Batch), epoch.Add(8*time.Second), handoff.Committed, full)
	if late <= early || full(late) > longestBudget {
		t.Errorf("%d ran at once, and %d when it was late", early, late)
	}
}

func TestRefusalsDoNotWidenTheWindow(t *testing.T) {
	if n := settle(FlatOut(epoch, time.Hour, 1e9), epoch, handoff.Refused, func(int) time.Duration { return 0 }); n*Batch > firstWindow {
		t.Errorf("%d ran at once", n)
	}
}

func TestConnectionsWithMuchStateMoveFewAtATime(t *testing.T) {
	p, piece := FlatOut(epoch, time.Hour, 1e9), placement.Batch{Conns: 10}
	first := p.Size(epoch, piece)
	after := func(bytesEach int) int {
		for range 50 {
			p.Begin(epoch, piece)
			p.End(epoch, piece, handoff.Decided{Outcome: handoff.Committed, Moved: piece.Conns, Bytes: piece.Conns * bytesEach})
		}
		return p.Size(epoch, piece)
	}
	if heavy, light := after(100<<10), after(100); first >= Batch || heavy*100<<10 > 1<<20 || light != Batch {
		t.Errorf("a handoff took %d at first, %d with much state, and %d with little", first, heavy, light)
	}
}
