package firewall

import (
	"cmp"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// lockPatience is short, since the daemon's other chores wait. It tries again in a second.
const lockPatience = 2 * time.Second

// lockTables takes the lock of iptables, until the file is closed. Without it a write
// could undo somebody else's: the kernel notices only a change in the number of rules.
func lockTables() (*os.File, error) {
	path := cmp.Or(os.Getenv("XTABLES_LOCKFILE"), "/run/xtables.lock")
	file, err := os.OpenFile(path, os.O_RDONLY|os.O_CREATE, 0o600)
	if err != nil {
		return nil, fmt.Errorf("take iptables' lock: %w", err)
	}
	for begun := time.Now(); time.Since(begun) < lockPatience; time.Sleep(5 * time.Millisecond) {
		if err = unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err == nil {
			return file, nil
		}
	}
	file.Close()
	return nil, fmt.Errorf("take iptables' lock, %s: %w", path, err)
}
