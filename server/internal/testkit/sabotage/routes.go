package sabotage

import (
	"fmt"
	"os"
	"strconv"
	"syscall"

	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// RoutesVariable is the environment variable that shrinks a gate's map of flows to so many, which a few clients can then fill.
const RoutesVariable = "RELAY_PLANTED_ROUTES"

var mapOfFlows, _ = strconv.Atoi(os.Getenv(RoutesVariable)) // zero leaves it as it is

// RouteBounds are those of that map.
func RouteBounds() handoff.RouteBounds {
	return handoff.RouteBounds{Map: mapOfFlows, Margin: mapOfFlows / 4}
}

// CheckRoom fails as the kernel would, if an action needs more room than that map has.
func CheckRoom(action handoff.Action, flows func() (map[steering.Flow]steering.Route, error)) error {
	a, routes := action.(handoff.SetFlow)
	if mapOfFlows == 0 || !routes || a.Route.Kind == steering.Unknown {
		return nil
	}
	all, err := flows()
	if _, has := all[a.Flow]; err == nil && !has && len(all) >= mapOfFlows {
		return fmt.Errorf("route %v: %w", a.Flow, syscall.ENOSPC)
	}
	return err
}
