// Package hook runs an operator's command so that it cannot outlive its permit.
//
// The command runs under a guard, which is a process of its own and so is not
// killed or stopped with the caller. The caller keeps writing later deadlines to
// the guard's stdin. When one passes, or stdin closes, the guard ends the
// command, and what that has started.
package hook

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"os/exec"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// GuardCommand is the first argument with which this program must call Guard.
const GuardCommand = "roll-guard"

// A Time is a reading of a clock that all of a host's processes share, and
// that runs on while the host is suspended.
type Time = time.Duration

// Now reads that clock.
func Now() Time {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &now) // every kernel that can run Relay has it
	return Time(now.Nano())
}

// A Hook is a shell command.
type Hook struct {
	Command string
	Env     []string
	Say     func(line string) // gets its output
	Permit  func() Time       // until when it may run; asked again and again
}

// Run returns once the command has ended, with all that it has started.
// If ctx ends first, it ends them.
func (h Hook) Run(ctx context.Context) error {
	out := &lines{say: h.Say}
	defer out.flush()
	guard := exec.Command("/proc/self/exe", GuardCommand, h.Command)
	guard.Args[0] = "hook" // whoever kills the roll by its name should miss the guard
	guard.Env, guard.Stdout, guard.Stderr = append(os.Environ(), h.Env...), out, out
	guard.SysProcAttr = &syscall.SysProcAttr{Setsid: true} // out of reach of Ctrl-C and Ctrl-Z
	guard.WaitDelay = time.Second                          // a daemon that it started may keep the output open
	permits, err := guard.StdinPipe()
	if err != nil {
		return err
	}
	if err := guard.Start(); err != nil {
		return err
	}
	go h.extend(ctx, permits)
	err = guard.Wait()
	if guard.ProcessState.Success() {
		return nil
	} else if !guard.ProcessState.Exited() {
		signalAll(jobs(guard.Process.Pid), syscall.SIGKILL) // the guard was itself killed
	}
	if code := guard.ProcessState.ExitCode(); ctx.Err() != nil || code < 0 || code > signalled {
		return cutShort{errors.Join(context.Cause(ctx), err)}
	}
	return err
}

// A shell's status is above this after a signal, and ssh's after a broken connection.
const signalled = 128

// ErrCutShort matches the error of a command that did not end by itself. What it has begun on another host may still be running.
var ErrCutShort = errors.New("it was cut short")

type cutShort struct{ error }

func (c cutShort) Unwrap() []error { return []error{c.error, ErrCutShort} }

func (h Hook) extend(ctx context.Context, permits io.WriteCloser) {
	defer permits.Close()
	for ctx.Err() == nil && binary.Write(permits, binary.BigEndian, int64(h.Permit())) == nil {
		select {
		case <-ctx.Done():
		case <-time.After(poll * 5):
		}
	}
}

// lines passes on whole lines, so that those of several hooks do not mix.
type lines struct {
	say  func(string)
	rest []byte
}

func (l *lines) Write(p []byte) (int, error) {
	l.rest = append(l.rest, p...)
	for {
		line, rest, found := bytes.Cut(l.rest, []byte("\n"))
		if !found {
			break
		}
		l.say(string(line))
		l.rest = rest
	}
	if len(l.rest) > 64<<10 {
		l.flush()
	}
	return len(p), nil
}

func (l *lines) flush() {
	if len(l.rest) > 0 {
		l.say(string(l.rest))
	}
	l.rest = nil
}
