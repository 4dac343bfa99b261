//go:build !linux

package poll

import "context"

// SaveWakeups does nothing except on Linux.
func SaveWakeups(context.Context) {}
