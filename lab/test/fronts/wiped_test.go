package fronts

import (
	"testing"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/lab"
)

func TestADrainedFrontThatWasOffInAWipeIsDrainedAfterItsBoot(t *testing.T) {
	s := start(t, lab.Options{Gateways: 2, Fronts: 2})
	s.MustRelay("drain", "front2")
	s.Do("kill", "front2")
	s.MustRelay("drain", "gw1") // so the daemons have heard of the first drain
	s.Do("kill", "store1")
	s.MustRelay("lab", "fault", "restart", "store1", "--wipe")
	s.Do("restart", "front2")
	s.Eventually("the store had front2 as drained", func() bool {
		all, _ := s.Store.Fronts(t.Context()) // it may still be empty
		f, _ := all.FrontNamed("front2")
		return f.Mode == fleet.Drained
	})
	s.MustRelay("undrain", "front2")
	s.awaitRoute("front1", "front2")
	s.clients.Check()
}
