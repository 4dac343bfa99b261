// Package corelock shares a machine's cores among tests and other heavy work, by one file lock for each core.
// See journal/decisions/cores-of-their-own.md.
//
// A request gets all of its cores at once or none, so two requests cannot deadlock. It never takes a core that
// an earlier request is waiting for, so a big one cannot starve. A process that dies gives up its cores and its place.
package corelock

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/lab/bench/cores"
)

// dirVariable gives the work under a [Hold] locks of its own, by which it shares out the cores of that hold.
// With the machine's locks it would wait for itself.
const dirVariable = "CORE_LOCKS"

// machineDir does not follow $TMPDIR, because everybody on the machine must use the same locks.
const machineDir = "/tmp/relay-cores"

const lookEvery = 50 * time.Millisecond

// A Hold is some cores that nobody else takes until it is released.
type Hold struct {
	Cores []int
	locks []*os.File
	inner string // the directory of the locks for the work under it
}

// Take waits for n of the cores that this process may run on, or for all of them if there are no more.
func Take(ctx context.Context, n int) (*Hold, error) {
	usable, err := cores.Usable()
	if err != nil {
		return nil, err
	}
	dir := os.Getenv(dirVariable)
	if dir == "" {
		dir = machineDir
	}
	return take(ctx, dir, usable, n)
}

func take(ctx context.Context, dir string, usable []int, n int) (*Hold, error) {
	if n < 1 {
		return nil, fmt.Errorf("cannot take %d cores", n)
	}
	if err := os.MkdirAll(dir, 0o777); err != nil {
		return nil, err
	}
	_ = os.Chmod(dir, 0o777) // root and other users share it, and only its maker may do this
	place, leave, err := joinQueue(dir, usable)
	if err != nil {
		return nil, err
	}
	defer leave()
	for {
		awaited := awaitedBefore(dir, place)
		open := slices.DeleteFunc(slices.Clone(usable), func(core int) bool { return slices.Contains(awaited, core) })
		if h, err := tryToTake(dir, open, min(n, len(usable))); h != nil || err != nil {
			return h, err
		}
		select {
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case <-time.After(lookEvery):
		}
	}
}

// tryToTake returns nil if fewer than n of the cores are free.
func tryToTake(dir string, among []int, n int) (*Hold, error) {
	h := &Hold{}
	for _, core := range among {
		lock, err := tryLock(filepath.Join(dir, fmt.Sprint("core-", core)), os.O_CREATE, unix.LOCK_EX)
		if errors.Is(err, unix.EWOULDBLOCK) {
			continue
		} else if err != nil {
			h.Release()
			return nil, err
		}
		h.Cores, h.locks = append(h.Cores, core), append(h.locks, lock)
		if len(h.Cores) == n {
			return h, nil
		}
	}
	h.Release()
	return nil, nil
}

// joinQueue leaves a locked file that lists the cores which a request may use. Such files sort by their age.
func joinQueue(dir string, usable []int) (place string, leave func(), err error) {
	f, err := os.CreateTemp(dir, "new-")
	if err != nil {
		return "", nil, err
	}
	var now unix.Timespec
	err = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now)
	place = filepath.Join(dir, fmt.Sprintf("waiting-%020d-%s", now.Nano(), filepath.Base(f.Name())))
	leave = func() {
		os.Remove(place)
		f.Close()
	}
	// It gets its name last, so that nobody finds it unlocked or empty.
	err = errors.Join(err, unix.Flock(int(f.Fd()), unix.LOCK_EX), f.Chmod(0o644), json.NewEncoder(f).Encode(usable), os.Rename(f.Name(), place))
	if err != nil {
		leave()
		return "", nil, err
	}
	return place, leave, nil
}

// awaitedBefore lists the cores that earlier requests are waiting for.
func awaitedBefore(dir, place string) (awaited []int) {
	queue, _ := filepath.Glob(filepath.Join(dir, "waiting-*")) // the pattern is good
	for _, other := range queue {
		if other >= place {
			break
		}
		if abandoned, err := tryLock(other, 0, unix.LOCK_SH); err == nil {
			os.Remove(other)
			abandoned.Close()
			continue
		}
		var theirs []int
		if text, err := os.ReadFile(other); err == nil && json.Unmarshal(text, &theirs) == nil { // else it has just been served
			awaited = append(awaited, theirs...)
		}
	}
	return awaited
}

func tryLock(name string, flags, how int) (*os.File, error) {
	f, err := os.OpenFile(name, os.O_RDONLY|unix.O_NOFOLLOW|flags, 0o644)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(f.Fd()), how|unix.LOCK_NB); err != nil {
		f.Close()
		return nil, err
	}
	return f, nil
}

// Command prepares a program that runs only on the hold's cores, as all that it starts will.
// It is told to end if ctx does, or if this process dies.
func (h *Hold) Command(ctx context.Context, argv ...string) (*exec.Cmd, error) {
	if h.inner == "" {
		inner, err := os.MkdirTemp("", "relay-cores-")
		if err != nil {
			return nil, err
		}
		h.inner = inner
	}
	cmd := exec.CommandContext(ctx, "taskset", append([]string{"-c", h.String()}, argv...)...)
	cmd.Env = append(os.Environ(), dirVariable+"="+h.inner)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	return cmd, nil
}

// String lists the cores as taskset does.
func (h *Hold) String() string {
	var list []string
	for _, core := range h.Cores {
		list = append(list, strconv.Itoa(core))
	}
	return strings.Join(list, ",")
}

// Release lets others have the cores.
func (h *Hold) Release() {
	for _, lock := range h.locks {
		lock.Close()
	}
	if h.inner != "" {
		os.RemoveAll(h.inner)
	}
}
