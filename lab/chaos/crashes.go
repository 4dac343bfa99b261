package chaos

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"

	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/judge"
)

// The lab restarts nothing by itself, but the next fault would. So a node's
// processes are counted before each of its faults, and its logs read at the end.

// checkRunning is for nodes that have no fault, and cannot be given one meanwhile.
func (r *run) checkRunning(ctx context.Context, nodes []lab.NodeStatus) error {
	status, err := r.fleet.Status(ctx)
	if err != nil {
		return err
	}
	for _, n := range nodes {
		r.require(lacksAProcess(r.lab.Node(n.Name), status.Node(n.Name)), judge.NoCrash, "a process ended by itself")
	}
	return nil
}

func lacksAProcess(atFirst, now lab.NodeStatus) error {
	for _, p := range atFirst.Processes {
		if had, has := len(inRole(atFirst.Processes, p.Role)), len(inRole(now.Processes, p.Role)); has < had {
			return fmt.Errorf("%s runs %d of its %d %s processes", atFirst.Name, has, had, p.Role)
		}
	}
	return nil
}

var crash = regexp.MustCompile(`(?m)^(panic: |fatal error: |SIG[A-Z]+: |WARNING: DATA RACE).*`)

// checkLogs also finds a process that crashed in its own fault, just before it was to be restarted.
func (r *run) checkLogs() error {
	paths, err := filepath.Glob(filepath.Join(r.lab.Dir, "nodes", "*", "log", "*.log"))
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		if line := crash.Find(text); line != nil {
			r.require(fmt.Errorf("%s has %q", path, line), judge.NoCrash, "a process crashed")
		}
	}
	return err
}
