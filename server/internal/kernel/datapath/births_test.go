package datapath

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/steering"
)

func TestBirthsOutliveTheAgentAndAreNeverAnotherFlows(t *testing.T) {
	h := loneHost(t, gateAddr)
	g, r := h.openGate(), rand.New(rand.NewPCG(1, 2))
	births := map[steering.Flow]time.Duration{}
	for i := range 1000 {
		f := randomFlow(r)
		births[f] = time.Duration(i-500)*24*time.Hour + time.Microsecond // some before the boot
		g.SetBirth(f, births[f])
	}
	must(t, g.Close())

	g = h.openGate()
	forgotten := 0
	for f, want := range births {
		if got := g.Birth(f); got == 0 {
			forgotten++
		} else if got != want {
			t.Errorf("%v began at %v, and not %v", f, want, got)
		}
		if other := randomFlow(r); g.Birth(other) != 0 {
			t.Errorf("%v never began, but has %v", other, g.Birth(other))
		}
	}
	if forgotten > 25 { // about 8 share a word
		t.Errorf("%d of %d were forgotten", forgotten, len(births))
	}
}

func TestAFloodOverwritesNoConnectionsBirth(t *testing.T) {
	g, r := detachedGate(t), rand.New(rand.NewPCG(1, 2))
	flood := func() {
		for range 8 * len(g.births) {
			g.SetBirth(randomFlow(r), time.Hour)
		}
	}
	g.SetBirth(flow4, time.Minute)
	g.KeepBirth(flow4, time.Minute)
	if flood(); g.Birth(flow4) != time.Minute {
		t.Errorf("it began at %v", g.Birth(flow4))
	}
	g.SetBirth(flow4, 2*time.Minute)
	if flood(); g.Birth(flow4) == time.Minute {
		t.Error("the tuple's next connection has the age of its last")
	}
}
