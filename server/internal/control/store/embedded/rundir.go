package embedded

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/control/store"
)

var errSocketsGone = errors.New("its sockets have been removed")

func (c Config) socketDir() string { return filepath.Join(c.RunDir, "store-"+c.Name) }

// enterRunDir makes the directory for the sockets anew. It is this process's until it is closed.
func (c Config) enterRunDir() (*os.File, error) {
	dir := c.socketDir()
	old, err := lockPath(dir)
	if errors.Is(err, unix.EWOULDBLOCK) {
		return nil, fmt.Errorf("the member %s is already running on this host, with its sockets in %s", c.Name, dir)
	}
	defer old.Close()
	// Whoever can enter it needs no certificate.
	if err := errors.Join(os.MkdirAll(c.RunDir, 0o755), os.RemoveAll(dir), os.Mkdir(dir, 0o700), os.Chdir(dir)); err != nil {
		return nil, fmt.Errorf("make a directory for the member's sockets: %w", err)
	}
	return lockPath(dir)
}

func lockPath(path string) (*os.File, error) {
	dir, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(dir.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, errors.Join(err, dir.Close())
	}
	return dir, nil
}

// watchSockets returns errSocketsGone once one is missing, since nobody new could then reach the member.
func (m *member) watchSockets(ctx context.Context) error {
	for misses := 0; misses < 2; { // one may be of the moment at which etcd stops
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(time.Second):
		}
		if misses++; !slices.ContainsFunc(m.sockets(), isMissing) {
			misses = 0
		}
	}
	return errSocketsGone
}

// sockets returns those that there should be.
func (m *member) sockets() []string {
	names, running := []string{socket(m.Addr, reportPort).Host}, m.own().Members != nil
	if running {
		names = append(names, socket(m.Addr, store.ClientPort).Host)
	}
	for name, addr := range m.Members {
		if running || name != m.Name {
			names = append(names, socket(addr, peerPort).Host)
		}
	}
	return names
}

func isMissing(path string) bool {
	_, err := os.Stat(path)
	return errors.Is(err, os.ErrNotExist)
}
