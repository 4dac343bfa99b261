package backbone

import (
	"errors"
	"fmt"
	"os"
	"time"
)

// lockSoon waits a little, since a log that has just been signalled keeps its lock until it has exited.
func lockSoon(f *os.File) error {
	for giveUp := time.Now().Add(2 * time.Second); ; time.Sleep(10 * time.Millisecond) {
		if err := tryLock(f); !errors.Is(err, errLocked) || time.Now().After(giveUp) {
			return err
		}
	}
}

func lockFailure(dir string, err error) error {
	if errors.Is(err, errLocked) {
		return fmt.Errorf("another log is running in %s; give each a directory of its own", dir)
	}
	return fmt.Errorf("cannot lock %s against a second log; all in it must belong to this user: %w", dir, err)
}
