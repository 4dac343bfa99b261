package lab

import (
	"context"
	"errors"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/lab/machine"
)

const retireTimeout = 2 * time.Minute

func (f *fault) kill(context.Context) error { return f.powerOff(f.node) }

func (f *fault) restart(ctx context.Context) error      { return f.boot(ctx, false) }
func (f *fault) restartWiped(ctx context.Context) error { return f.boot(ctx, true) }

func (f *fault) boot(ctx context.Context, wipe bool) error {
	if f.node.machine.Running() {
		return errors.New("it is running; kill it first")
	}
	var err error
	// An interrupted kill may have left some of it. One that finished has removed this last.
	if exists(f.node.machine.RunDir()) {
		err = f.powerOff(f.node)
	}
	if err == nil && wipe {
		err = os.RemoveAll(f.node.diskDir())
	}
	if err == nil {
		err = f.powerOn(f.node)
	}
	if err != nil || !slices.Contains(withDaemon, f.node.role) {
		return err
	}
	for _, f.role = range f.node.roles() {
		if err := f.restartAgent(ctx); err != nil {
			return err
		}
	}
	if f.node.role != Gateway {
		return nil
	}
	workers, err := f.startWorkers(f.node)
	f.starting = append(f.starting, workers...)
	return err
}

func (f *fault) killAgent(context.Context) error {
	f.ended = inRole(f.node.machine, f.daemon(f.node, f.role).Role)
	return machine.Kill(f.ended...)
}

func (f *fault) restartAgent(ctx context.Context) error {
	if err := f.killAgent(ctx); err != nil {
		return err
	}
	daemon, err := f.startDaemon(f.node, f.role)
	f.starting = append(f.starting, daemon)
	return err
}

// killWorker crashes one worker of each service.
func (f *fault) killWorker(context.Context) error {
	for _, s := range f.services(f.node) {
		if workers := inRole(f.node.machine, s.program.Role); len(workers) > 0 {
			f.ended = append(f.ended, workers[0])
		}
	}
	if len(f.ended) == 0 {
		return errors.New("it has no workers left")
	}
	return machine.Kill(f.ended...)
}

// restartWorkers replaces every worker as a deployment would: once the new
// ones listen, the old ones are told to hand over their connections and exit.
func (f *fault) restartWorkers(ctx context.Context) error {
	for _, s := range f.services(f.node) {
		f.retiring = append(f.retiring, inRole(f.node.machine, s.program.Role)...)
	}
	workers, err := f.startWorkers(f.node)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, f.readyTimeout())
	defer cancel()
	f.ended = f.retiring
	return awaitAll(ctx, workers)
}

func (f *fault) pause(context.Context) error {
	return machine.Stop(machine.Processes(f.node.machine)...)
}

func (f *fault) resume(context.Context) error {
	return machine.Signal(unix.SIGCONT, machine.Processes(f.node.machine)...)
}

func (f *fault) cut(context.Context) error  { return f.router.Cut(f.node.port, f.peers...) }
func (f *fault) heal(context.Context) error { return f.router.Heal(f.node.port, f.peers...) }

func (f *fault) unplug(context.Context) error { return f.router.SetCarrier(f.node.port, false) }
func (f *fault) plug(context.Context) error   { return f.router.SetCarrier(f.node.port, true) }

// freeze cuts first and thaw heals last, so that a node never looks merely paused.
func (f *fault) freeze(ctx context.Context) error { return errors.Join(f.cut(ctx), f.pause(ctx)) }
func (f *fault) thaw(ctx context.Context) error   { return errors.Join(f.resume(ctx), f.heal(ctx)) }

func (f *fault) filter(context.Context) error   { return f.router.Filter(f.node.port, f.traffic) }
func (f *fault) unfilter(context.Context) error { return f.router.Unfilter(f.node.port) }

func (f *fault) setClockAhead(context.Context) error  { return f.shiftClock(f.offset) }
func (f *fault) setClockBehind(context.Context) error { return f.shiftClock(-f.offset) }

func (f *fault) shiftClock(offset time.Duration) (err error) {
	for _, p := range programsOn(f.node.machine) {
		if p.Role != "bird" && p.Role != "keepalived" { // only a Go program's can be shifted, and their timers ignore it
			err = errors.Join(err, p.ShiftClock(offset))
		}
	}
	return err
}
