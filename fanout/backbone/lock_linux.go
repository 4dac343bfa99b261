package backbone

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// lockDir keeps a second log out of dir, where each would overwrite the other's messages.
// The lock is on a private file, since whoever can open it could keep the log from starting.
func lockDir(dir string) (unlock func(), err error) {
	var f *os.File
	if err = os.MkdirAll(dir, 0o750); err == nil {
		f, err = os.OpenFile(filepath.Join(dir, "lock"), os.O_RDWR|os.O_CREATE, 0o600)
	}
	if err == nil {
		if err = lockSoon(f); err == nil {
			return sync.OnceFunc(func() {
				_ = unix.Flock(int(f.Fd()), unix.LOCK_UN) // a child that has yet to exec shares the descriptor
				f.Close()
			}), nil
		}
		f.Close()
	}
	if errors.Is(err, unix.EWOULDBLOCK) {
		return nil, fmt.Errorf("another log is running in %s; give each a directory of its own", dir)
	}
	slog.Warn("cannot lock the log's directory, so take care to run no other log there", "err", err) // a full disk must not stop it
	return func() {}, nil
}

// lockSoon waits a little, since a log that has just been signalled keeps its lock until it has exited.
func lockSoon(f *os.File) error {
	for giveUp := time.Now().Add(2 * time.Second); ; time.Sleep(10 * time.Millisecond) {
		if err := unix.Flock(int(f.Fd()), unix.LOCK_EX|unix.LOCK_NB); !errors.Is(err, unix.EWOULDBLOCK) || time.Now().After(giveUp) {
			return err
		}
	}
}
