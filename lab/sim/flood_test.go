package sim

import (
	"os"
	"testing"

	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// No schedule has clients enough to fill a ledger. So here the agents forget every cookie, as in a flood.
func TestFloods(t *testing.T) {
	if *replay != 0 {
		if _, v := Run(Options{Seed: *replay, Trace: os.Stdout, plant: plant{event: forgetCookies}}); v != nil {
			t.Fatal(v)
		}
		return
	}
	total := runManyWith(t, Options{plant: plant{event: forgetCookies}}, *firstSeed, *schedules/4)
	t.Logf("%12d %s, in %d more schedules", total[Latecomers], Latecomers, *schedules/4)
	if want := int(*schedules) / 500; !t.Failed() && total[Latecomers] < want {
		t.Errorf("only %d %s, and %d are needed to prove anything", total[Latecomers], Latecomers, want)
	}
}

func forgetCookies(a *agent, ev handoff.Event) handoff.Event {
	a.cookies = 0.8
	h, ok := ev.(handoff.Handshake)
	if !ok || !h.Cookie {
		return ev
	}
	tuple := a.tupleOf(h.Flow)
	if route := a.gate.buckets[tuple.bucket]; route.Kind != steering.Local || route.Quiet || a.gate.flows[tuple.index].Kind != steering.Unknown {
		return ev
	}
	return handoff.Missed{}
}
