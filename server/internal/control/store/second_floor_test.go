package store_test

import (
	"testing"

	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// A gateway raises a claim to just above the first floor, and dies as the store is lost again. No survivor has seen that epoch.
func TestASecondLossHasItsFloorAboveTheClaimsThatWereRaisedAfterTheFirst(t *testing.T) {
	e := startEtcd(t)
	memory := store.Memory{Generation: "lost", Layout: layout}
	var raised steering.Epoch
	for range 3 {
		var g store.Generation
		e.eventually(func() (err error) { g, err = e.Remind(e.ctx, memory, func() steering.Epoch { return 12 }); return err })
		e.check(e.BeginAdoption(e.ctx))
		census, _, err := e.Census(e.ctx, layout.Buckets)
		if e.check(err); census.Floor <= raised {
			t.Fatalf("the floor is %d, and a lost claim may be at %d", census.Floor, raised)
		}
		memory.Generation, memory.Members, raised = g, e.members(), census.Floor+1
		e.wipe()
	}
}
