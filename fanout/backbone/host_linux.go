package backbone

import (
	"math"

	"golang.org/x/sys/unix"
)

// maxCallers leaves half of the descriptors to the log's files, and to the clients of a proxy that embeds it.
func maxCallers() int {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return 0 // which leaves it to NATS
	}
	return int(min(limit.Cur/2, math.MaxUint16)) // which is about NATS's default
}

// freeBytes is the room on dir's disk, if the kernel says.
func freeBytes(dir string) (n int64, known bool) {
	var disk unix.Statfs_t
	err := unix.Statfs(dir, &disk)
	return int64(disk.Bavail) * int64(disk.Bsize), err == nil //nolint:unconvert // Bsize is narrower on some processors
}
