package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
	"k8s.io/apimachinery/pkg/util/wait"
)

// Replacing a pod takes over 5 s, which is all that a dial waits for its agent. So the next pod starts beside the last, and asks it
// for its turn. The last stands by until it is deleted, and runs its daemon again if the next one's fails. There are two locks:
// whoever runs the daemon holds one, and a newcomer holds the other while it waits for that.

const lookEvery = 50 * time.Millisecond

// A Daemon is a program of which a host may run only one.
type Daemon struct {
	Command []string
	Locks   string // a path on the host, with which their names begin
	Dir     string // the container's own
	// Settled is how long it must have run to give up its turn, or the gaps that a failing newcomer causes would add up.
	// Only then is it restarted here, and not after the kubelet's back-off.
	Settled time.Duration
}

// TakeTurns returns when ctx ends, or the daemon fails at its start.
func (d Daemon) TakeTurns(ctx context.Context) error {
	own, err := newChild(d.Dir)
	if err != nil {
		return err
	}
	turn, err := os.OpenFile(d.Locks+".turn", os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return err
	}
	defer turn.Close()
	wanted, err := os.OpenFile(d.Locks+".wanted", os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return err
	}
	defer wanted.Close()
	isWanted := func() bool { return !lock(wanted, unix.F_OFD_GETLK, unix.F_WRLCK) }

	if !await(ctx, func() bool { return lock(wanted, unix.F_OFD_SETLK, unix.F_WRLCK) }) {
		return nil
	}
	// One that has stood down lets the newcomer go first.
	for await(ctx, func() bool { return !isWanted() && lock(turn, unix.F_OFD_SETLK, unix.F_WRLCK) }) {
		lock(wanted, unix.F_OFD_SETLK, unix.F_UNLCK)
		if err := own.markReady(); err != nil { // until now, another pod's daemon would have answered the kubelet's probe
			return err
		}
		if err := d.runUntil(ctx, isWanted); err != nil {
			return err
		}
		lock(turn, unix.F_OFD_SETLK, unix.F_UNLCK)
	}
	return nil
}

// lock reports whether nobody else's is in the way.
func lock(file *os.File, verb int, kind int16) bool {
	l := unix.Flock_t{Type: kind}
	return unix.FcntlFlock(file.Fd(), verb, &l) == nil && (verb != unix.F_OFD_GETLK || l.Type == unix.F_UNLCK)
}

func await(ctx context.Context, done func() bool) bool {
	return wait.PollUntilContextCancel(ctx, lookEvery, true, func(context.Context) (bool, error) { return ctx.Err() == nil && done(), nil }) == nil
}

// runUntil returns once the daemon has exited, and with an error only if it did so by itself before it had settled.
func (d Daemon) runUntil(ctx context.Context, isWanted func() bool) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	cmd := exec.CommandContext(ctx, d.Command[0], d.Command[1:]...)
	cmd.Stdout, cmd.Stderr, cmd.WaitDelay = os.Stdout, os.Stderr, 10*time.Second
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	begun := time.Now()
	if err := cmd.Start(); err != nil {
		return err
	}
	watched := make(chan struct{})
	go func() {
		defer close(watched)
		if await(ctx, func() bool { return time.Since(begun) >= d.Settled && isWanted() }) {
			slog.Info("standing by, since another pod wants to run this daemon")
			cancel()
		}
	}()
	err := cmd.Wait()
	asked := ctx.Err() != nil
	cancel()
	if <-watched; asked {
		return nil
	} else if time.Since(begun) < d.Settled {
		return errors.Join(fmt.Errorf("%s has exited", d.Command[0]), err)
	}
	slog.Error("restarting the daemon", "error", err)
	return nil
}
