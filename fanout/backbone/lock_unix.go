//go:build unix

package backbone

import (
	"os"
	"path/filepath"
	"sync"

	"github.com/nats-io/nats-server/v2/server"
	"golang.org/x/sys/unix"
)

var errLocked error = unix.EWOULDBLOCK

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
	unlock()
	return nil, lockFailure(dir, err)
}

func tryLock(f *os.File) error { return unix.Flock(int(f.Fd()), unix.LOCK_EX|unix.LOCK_NB) }
