package lab

import (
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

const (
	memoryDisks = "/dev/shm/relay-lab-"
	// roomForALog is twice what the backbone retains.
	roomForALog = 2 << 30
)

// keepInMemory puts the backbone's disk in memory on a host whose /run is not. The backbone
// syncs each message, so whatever else wrote to the host's disk would stall the lab's clients.
func (n node) keepInMemory() error {
	var run, shm unix.Statfs_t
	if unix.Statfs(n.machine.Dir, &run) != nil || run.Type == unix.TMPFS_MAGIC ||
		unix.Statfs("/dev/shm", &shm) != nil || shm.Type != unix.TMPFS_MAGIC || shm.Bavail*uint64(shm.Bsize) < roomForALog {
		return nil //nolint:nilerr // it stays on the disk
	}
	if _, err := os.Lstat(n.diskDir()); err == nil {
		return nil
	}
	dir, err := os.MkdirTemp("/dev/shm", "relay-lab-")
	if err != nil {
		return err
	}
	return os.Symlink(dir, n.diskDir())
}

// freeMemory removes what keepInMemory made.
func (n node) freeMemory() error {
	if dir, _ := os.Readlink(n.diskDir()); strings.HasPrefix(dir, memoryDisks) {
		return os.RemoveAll(dir)
	}
	return nil
}
