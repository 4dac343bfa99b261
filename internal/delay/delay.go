// Package delay makes rare orders of goroutines common, in programs that are built to hunt tests that fail by chance.
// In every other build it does nothing and costs nothing. See journal/decisions/random-delays.md.
package delay

const (
	// Tag is the build tag that turns the delays on.
	Tag = "delays"
	// Variable is the environment variable that says at one in how many hand-overs to sleep. Without it, none does.
	Variable = "RELAY_DELAY_ONE_IN"
)
