//go:build skew

package main

import (
	"math/rand/v2"
	"time"

	"github.com/spf13/cobra"
)

// registerDelay gives the lab's build of the front, and no other, a way to be late on purpose.
// That shows that handoffs survive fronts that disagree. It only does harm, so it needs the tag skew: use it in a lab alone. There is no gain
// to measure. See journal/decisions/unit-of-steering.md.
func registerDelay(cmd *cobra.Command) func() time.Duration {
	skew := cmd.Flags().Duration("steering-skew", 0, "apply each update late, by a random time up to this")
	return func() time.Duration { return rand.N(*skew + 1) }
}
