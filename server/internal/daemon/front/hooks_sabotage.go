//go:build sabotage

package front

import "github.com/tidewater/relay/server/internal/testkit/sabotage"

// The tag sabotage plants bugs and crashes, to show that chaos would notice them. Build with it only for those tests, never for a fleet. There
// is no gain to measure. See journal/decisions/stricter-chaos.md.
var (
	merge       = sabotage.Merge
	readOwners  = sabotage.Owners
	newDetector = sabotage.NewDetector
)
