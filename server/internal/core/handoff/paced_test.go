package handoff

import (
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/reason"
)

func TestOnlyAStragglerThatItsSocketKeptBackIsFrozenForLong(t *testing.T) {
	for name, c := range map[string]struct {
		straggler bool
		stays     reason.Code
		want      time.Duration
	}{
		"a paced straggler":                 {true, reason.Socket, pacedQueueTimeout},
		"one that its application kept":     {true, reason.Application, longQueueTimeout},
		"a bucket, which holds new clients": {false, reason.Socket, longQueueTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			n, b := owner()
			n.Step(0, Opened{Worker: 1, Socket: 1, Flow: theFlow})
			e := b.entry(theFlow)
			e.tries, e.stays = insistAfter+1, c.stays.Because("it stayed")
			if c.straggler {
				n.pin(e)
				n.forward(b, there.Addr, 6)
				n.followUp(b)
			} else {
				offered(n, b)
			}
			answer(n, n.sources[0].id, Admit{Handoff: 7})
			n.Step(0, Answered{Loan: Loan{7, 1, 1}})
			var wait time.Duration
			for _, a := range n.Step(0, Flushed{7}) {
				if d, ok := a.(Dump); ok && len(d.Loans) == 1 {
					wait = d.Wait()
				}
			}
			if wait != c.want {
				t.Errorf("it may be frozen for %v, want %v", wait, c.want)
			}
		})
	}
}

func TestPacedStragglersLeaveOthersTheirTurn(t *testing.T) {
	n := ownerOfAll(1024)
	for i := range 4 * maxFollowUps {
		n.Step(0, Opened{Worker: 1, Socket: SocketID(i + 1), Flow: nthFlow(i)})
	}
	var last *entry
	leaveAll(n)
	for _, b := range n.split {
		for _, e := range b.entries {
			e.tries, e.stays, last = insistAfter+1, reason.Socket.Because("its segments are still queued"), e
		}
		b.recalled = false
	}
	last.tries, last.stays = 0, reason.Reason{}
	n.Step(0, Tick{})
	n.Step(time.Millisecond, Tick{})
	if n.sourceOf(last.bucket) == nil || len(n.sources) != maxFollowUps+1 {
		t.Errorf("%d follow-ups have begun, and the ordinary straggler's: %v", len(n.sources), n.sourceOf(last.bucket) != nil)
	}
}
