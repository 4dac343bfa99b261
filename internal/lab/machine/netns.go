package machine

import (
	"fmt"
	"os"
	"runtime"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"
)

const threadNetns = "/proc/thread-self/ns/net"

// Netns opens the machine's network namespace.
func (m Machine) Netns() (*os.File, error) {
	// If the keeper died, its pid may be another process's by now: look before opening.
	if inode := m.inode(); inode != 0 && inodeAt(m.netnsLink()) == inode {
		return os.Open(m.netnsLink())
	}
	return nil, fmt.Errorf("%s: %w", m.Name, ErrOff)
}

// Enter calls fn in the machine's network namespace. Sockets that fn opens
// stay there; goroutines that it starts do not run there.
func (m Machine) Enter(fn func() error) error {
	netns, err := m.Netns()
	if err != nil {
		return err
	}
	defer netns.Close()
	return onOwnThread(func() error {
		if err := unix.Setns(int(netns.Fd()), unix.CLONE_NEWNET); err != nil {
			return fmt.Errorf("enter %s: %w", m.Name, err)
		}
		return fn()
	})
}

// Sysctl sets kernel parameters of the machine's namespace, named as under /proc/sys.
func (m Machine) Sysctl(values map[string]string) error {
	return m.Enter(func() error {
		for name, value := range values {
			if err := os.WriteFile("/proc/sys/"+name, []byte(value), 0); err != nil {
				return err
			}
		}
		return nil
	})
}

// onOwnThread calls fn on a thread that ends with it, so fn may change namespaces.
func onOwnThread(fn func() error) error {
	done := make(chan error, 1)
	go func() {
		runtime.LockOSThread()
		if unix.Gettid() != unix.Getpid() {
			var err error
			defer func() { done <- err }() // also if fn ends its goroutine, as t.Fatal does
			err = fn()
			return
		}
		// The main thread never ends, and /proc takes its namespace for the
		// process's. Keep it occupied, so that the next attempt gets another.
		defer runtime.UnlockOSThread()
		done <- onOwnThread(fn)
	}()
	return <-done
}

// inode identifies the namespace that the machine last booted with, or is 0.
func (m Machine) inode() uint64 {
	text, _ := os.ReadFile(m.inodeFile())
	inode, _ := strconv.ParseUint(string(text), 10, 64)
	return inode
}

func inodeAt(path string) uint64 { return inodeIn(os.Stat(path)) }
func inodeOf(f *os.File) uint64  { return inodeIn(f.Stat()) }

func inodeIn(info os.FileInfo, err error) uint64 {
	if err != nil {
		return 0
	}
	return info.Sys().(*syscall.Stat_t).Ino
}
