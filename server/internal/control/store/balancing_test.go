package store_test

import (
	"testing"

	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/steering"
)

func TestBalancingOutlivesALossIfEveryMemoryHasItOn(t *testing.T) {
	e := startEtcd(t)
	for _, step := range []struct {
		generation store.Generation // none after a boot
		on, want   bool
		operator   bool // switches it on first
	}{{"lost", true, true, false}, {"", false, true, false}, {"lost", false, false, false}, {"lost", true, false, false}, {"lost", false, true, true}} {
		if step.operator {
			e.check(e.SetBalancing(e.ctx, true))
		}
		memory := store.Memory{Generation: step.generation, Layout: layout, Members: fleet.Members{Balancing: step.on}}
		e.eventually(func() error { _, err := e.Remind(e.ctx, memory, func() steering.Epoch { return 0 }); return err })
		if m, err := e.Members(e.ctx); err != nil || m.Balancing != step.want {
			t.Fatalf("after %+v it is %t: %v", step, m.Balancing, err)
		}
	}
}
