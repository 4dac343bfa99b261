//go:build unix

package backbone

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/nats-io/nats-server/v2/server"
	"golang.org/x/sys/unix"
)

// lockDir keeps a second log out of dir, where each would overwrite the other's messages. It locks the directory of
// the messages, which cannot be removed as stale, and the file that the last release's logs lock.
// Both are private, since whoever can open one could keep the log from starting.
func lockDir(dir string) (unlock func(), err error) {
	var held []*os.File
	unlock = sync.OnceFunc(func() {
		for _, f := range held {
			_ = unix.Flock(int(f.Fd()), unix.LOCK_UN) // a child that has yet to exec shares the descriptor
			f.Close()
		}
	})
	lock := func(path string, flags int) error {
		f, err := os.OpenFile(path, flags, 0o600)
		if err != nil {
			return err
		}
		held = append(held, f)
		return lockSoon(f)
	}
	messages := filepath.Join(dir, server.JetStreamStoreDir)
	if err = os.MkdirAll(messages, 0o700); err == nil {
		err = lock(filepath.Join(dir, "lock"), os.O_RDWR|os.O_CREATE)
	}
	if err == nil {
		err = lock(messages, os.O_RDONLY)
	}
	if err == nil {
		return unlock, nil
	}
	if unlock(); errors.Is(err, unix.EWOULDBLOCK) {
		return nil, fmt.Errorf("another log is running in %s; give each a directory of its own", dir)
	}
	return nil, fmt.Errorf("cannot lock %s against a second log; all in it must belong to this user: %w", dir, err)
}

// lockSoon waits a little, since a log that has just been signalled keeps its lock until it has exited.
func lockSoon(f *os.File) error {
	for giveUp := time.Now().Add(2 * time.Second); ; time.Sleep(10 * time.Millisecond) {
		if err := unix.Flock(int(f.Fd()), unix.LOCK_EX|unix.LOCK_NB); !errors.Is(err, unix.EWOULDBLOCK) || time.Now().After(giveUp) {
			return err
		}
	}
}
