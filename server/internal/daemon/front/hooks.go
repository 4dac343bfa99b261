//go:build !sabotage

package front

import (
	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// These are where a binary built for tests goes wrong on purpose.
var (
	merge       = steering.Merge
	readOwners  = steering.Owners
	newDetector = failover.NewDetector
)
