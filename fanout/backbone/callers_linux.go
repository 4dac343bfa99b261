package backbone

import (
	"math"

	"golang.org/x/sys/unix"
)

// maxCallers leaves half of the descriptors to the log's files, and to the clients of a proxy that embeds it.
func maxCallers() int {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return 0
	}
	return int(min(limit.Cur/2, math.MaxUint16)) // which is about NATS's default
}
