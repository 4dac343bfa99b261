//go:build delays

package delay

import (
	"cmp"
	"math/rand/v2"
	"os"
	"strconv"
	"time"
)

// longest is about as late as a busy host has been seen to wake a test.
const longest = 30 * time.Millisecond

var oneIn = func() uint64 {
	n, err := strconv.ParseUint(cmp.Or(os.Getenv(Variable), "0"), 10, 64)
	if err != nil {
		panic(Variable + " must be a whole number")
	}
	return n
}()

// Maybe sleeps now and then, as a goroutine on a busy host may anywhere.
func Maybe() {
	if oneIn > 0 && rand.Uint64N(oneIn) == 0 {
		time.Sleep(rand.N(longest))
	}
}
