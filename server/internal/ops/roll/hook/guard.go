package hook

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// Grace is how long a command has between SIGTERM and SIGKILL.
	Grace = 2 * time.Second
	poll  = 20 * time.Millisecond
)

// Guard runs command for [Hook.Run], and returns its exit status.
func Guard(command string) int {
	// Nothing but SIGKILL may end the guard before its command.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP, syscall.SIGINT, syscall.SIGTERM, syscall.SIGPIPE)
	g := &guard{}
	if err := g.run(command); err != nil {
		fmt.Fprintln(os.Stderr, "relay:", err)
		return 1
	}
	if g.status.Signaled() {
		return 128 + int(g.status.Signal())
	}
	return g.status.ExitStatus()
}

type guard struct {
	permit atomic.Int64 // a Time
	shell  int          // its process, and so its process group
	job    int          // the last that was found to outlive it
	ended  bool         // the shell has, with status
	status syscall.WaitStatus
}

func (g *guard) run(command string) error {
	g.readPermit()
	go func() {
		for g.readPermit() {
		}
	}()
	if err := g.start(command); err != nil {
		return err
	}
	if await(g.isOver, func() Time { return Time(g.permit.Load()) }) {
		return nil
	}
	_ = syscall.Kill(-g.shell, syscall.SIGTERM) // at once, so that the shell begins nothing more
	signalAll(slices.DeleteFunc(descendants(os.Getpid()), func(p process) bool { return p.group == g.shell }), syscall.SIGTERM)
	if end := Now() + Grace; !await(func() bool { return g.isGone(0) }, func() Time { return end }) {
		await(func() bool { return g.isGone(syscall.SIGKILL) }, func() Time { return end + Grace })
	}
	return errors.New("ended the hook")
}

func (g *guard) readPermit() bool {
	var until int64 // stays zero at the end of the input
	err := binary.Read(os.Stdin, binary.BigEndian, &until)
	g.permit.Store(until)
	return err == nil
}

func (g *guard) start(command string) error {
	// Orphans come to the guard, so that it can find them, and none lingers as a zombie.
	if err := unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0); err != nil {
		return err
	}
	null, err := os.Open(os.DevNull)
	if err != nil {
		return err
	}
	defer null.Close()
	if Now() >= Time(g.permit.Load()) {
		return errors.New("it is too late to start the hook")
	}
	runtime.LockOSThread() // Pdeathsig goes by the thread
	g.shell, err = syscall.ForkExec("/bin/sh", []string{"sh", "-c", command}, &syscall.ProcAttr{
		Env: os.Environ(), Files: []uintptr{null.Fd(), 1, 2}, Sys: &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL},
	})
	return err
}

// await reports whether the condition held before the deadline.
func await(condition func() bool, deadline func() Time) bool {
	for ; Now() < deadline(); time.Sleep(poll) {
		if condition() {
			return true
		}
	}
	return false
}

// isOver reports whether the shell has ended, and all that could still act for it.
func (g *guard) isOver() bool {
	g.reap()
	self := os.Getpid()
	acts := func(p process) bool { return p.isOf(self) && !p.onlyListens(self) }
	if job, ok := lookUp(g.job); !g.ended || ok && job.parent == self && acts(job) {
		return false // with no search of every process
	}
	left := family(self, acts)
	if len(left) == 0 {
		return !g.reap()
	}
	if job := left[0]; job.pid != g.job && job.session != self {
		fmt.Fprintf(os.Stderr, "waiting for process %d (%s), which the hook has left running\n", job.pid, job.read("comm"))
	}
	g.job = left[0].pid
	return false
}

// isGone signals what is left of the hook, and reports whether that was nothing.
func (g *guard) isGone(signal syscall.Signal) bool {
	left := descendants(os.Getpid())
	signalAll(left, signal)
	return !g.reap() && len(left) == 0
}

// reap reports whether a child had ended. If so, a search meanwhile may have missed one that it forked.
func (g *guard) reap() (some bool) {
	for ; ; some = true {
		var status syscall.WaitStatus
		if pid, _ := syscall.Wait4(-1, &status, syscall.WNOHANG, nil); pid <= 0 {
			return some
		} else if pid == g.shell {
			g.ended, g.status = true, status
		}
	}
}
