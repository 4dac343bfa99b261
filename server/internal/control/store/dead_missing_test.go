package store_test

import (
	"testing"

	"github.com/tidewater/relay/server/internal/control/store"
)

// The fronts have barred it, so it would be alive and never get a lease.
func TestAGatewayThatDiedWhileMissingCannotJoinWithoutItsMemory(t *testing.T) {
	e, _, gw2 := startFleet(t)
	memory := e.memory()
	e.wipe()
	e.remind(memory, 1)
	missing, _ := e.members().Named("gw2")
	e.check(e.DeclareDead(e.ctx, missing))

	a := rejoin(gw2)
	a.Remembered = nil
	_, err := e.Join(e.ctx, a)
	e.expect(err, store.ErrDead)

	a.Self.Incarnation++
	e.join(a)
}
