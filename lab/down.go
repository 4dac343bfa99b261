package lab

import (
	"context"
	"errors"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/lab/machine"
)

// Down removes every trace of a lab, however far it got. It is not an error if there is none.
func Down(name string) error {
	if err := checkName(name); err != nil {
		return err
	}
	l := newLab(Options{Name: name})
	unlock, err := lockDir(context.Background(), l.Dir(), unix.LOCK_EX)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer unlock()
	return l.remove()
}

// remove goes by the nodes' directories, since each is made before anything
// else of its node's, and deletes them last, so that it can be run again.
func (l *Lab) remove() error {
	if err := os.RemoveAll(l.optionsFile()); err != nil {
		return err
	}
	entries, err := os.ReadDir(l.nodesDir())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	var machines []machine.Machine
	for _, entry := range entries {
		machines = append(machines, l.newMachine(entry.Name()))
	}
	_ = l.router.StopForwarding() // it may never have booted
	if err := machine.Halt(machines...); err != nil {
		return err
	}
	if err := l.backbone.freeMemory(); err != nil {
		return err
	}
	return os.RemoveAll(l.Dir())
}
