package chaos

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidewater/relay/server/lab"
)

// zoneKinds join the others in a lab with zones. A zone's gateways go with its fronts and stores.
var zoneKinds = []kind{
	{"kill-zone", 1, aZone, alone, dark, pastThreeGraces, reboot()},
	{"freeze-zone", 1, aZone, alone, dark, pastThreeGraces, freezeAny},
}

func pastThreeGraces(grace time.Duration) (least, most time.Duration) { return pastGrace(3 * grace) }

func aZone(random *rand.Rand, status lab.Status) []lab.NodeStatus {
	zone := pick(random, status.Role(gateway)).Zone
	return slices.DeleteFunc(slices.Clone(status.Nodes), func(n lab.NodeStatus) bool { return n.Zone != zone })
}

func freezeAny(ctx context.Context, r *run, f fault, n lab.NodeStatus) (mend, error) {
	if n.Role == gateway {
		return hide(freeze)(ctx, r, f, n)
	}
	return freeze(ctx, r, f, n)
}
