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
// the messages, which cannot be removed as stale. That is private, since whoever can open it could keep the log from starting.
func lockDir(dir string) (unlock func(), err error) {
	messages := filepath.Join(dir, server.JetStreamStoreDir)
	if err := os.MkdirAll(messages, 0o700); err != nil {
		return nil, lockFailure(dir, err)
	}
	f, err := os.Open(messages)
	if err != nil {
		return nil, lockFailure(dir, err)
	}
	unlock = sync.OnceFunc(func() {
		_ = unix.Flock(int(f.Fd()), unix.LOCK_UN) // a child that has yet to exec shares the descriptor
		f.Close()
	})
	if err := lockSoon(f); err != nil {
		unlock()
		return nil, lockFailure(dir, err)
	}
	return unlock, nil
}

func tryLock(f *os.File) error { return unix.Flock(int(f.Fd()), unix.LOCK_EX|unix.LOCK_NB) }
