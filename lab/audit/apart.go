package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"syscall"
	"time"
)

// How a round's process exits. Any other status, such as a panic's 2, fails the round too.
const (
	allHeld  = 0
	notTimed = 3 // nothing broke, but the control missed the promised stall
	broke    = 1
)

// playApart plays a plan in a process and a session of its own. Linux shares the processors out by session,
// and each of a lab's daemons has one. In one session, the clients of all rounds starved, and Relay got the blame.
func playApart(p plan, unloaded func()) (exit int, err error) {
	self, err := os.Executable()
	if err != nil {
		return broke, err
	}
	cmd := exec.CommandContext(context.Background(), self, append([]string{"-round", p.name, "-began", fmt.Sprint(began.UnixNano())}, os.Args[1:]...)...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGKILL}
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	ours, theirs, err := os.Pipe()
	if err != nil {
		return broke, err
	}
	defer ours.Close()
	cmd.ExtraFiles = []*os.File{theirs}
	if err := errors.Join(cmd.Start(), theirs.Close()); err != nil {
		return broke, err
	}
	_, _ = io.Copy(io.Discard, ours) // until the round closes its end, or dies
	unloaded()
	err = cmd.Wait()
	if exit := cmd.ProcessState.ExitCode(); exit == allHeld || exit == notTimed || exit == broke {
		return exit, nil
	}
	return broke, err
}

// beRound is the other end of playApart.
func beRound(name string) int {
	const pipe = 3
	syscall.CloseOnExec(pipe)      // or the lab's daemons would hold it open
	began = time.Unix(0, *beganAt) // so all rounds burst together, and their times can be compared
	for i, p := range plans {
		if p.name == name {
			return play(p, uint64(i), func() { _ = syscall.Close(pipe) }).exit()
		}
	}
	fmt.Fprintln(os.Stderr, "no round is called", name)
	return broke
}

func (v *verdict) exit() int {
	switch {
	case len(v.violations) > 0:
		return broke
	case v.tooBusy:
		return notTimed
	}
	return allHeld
}
