// Package brake marks the pacing limit that an agent gives a socket for a few round trips after
// a move. The mark tells it from a limit of the application's, so that a worker can lift it if the agent dies.
package brake

// Mask is the bits of a rate that hold the mark.
const Mask = 0x3ff

const mark = 0x2b5

// Near returns the brake that is nearest to a rate, in bytes a second.
func Near(rate uint64) uint64 { return rate&^Mask | mark }

// Is reports whether a pacing limit is a brake.
func Is(rate uint64) bool { return rate&Mask == mark }
