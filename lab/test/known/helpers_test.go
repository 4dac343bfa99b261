package known

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/labtest"
	"github.com/tidewater/relay/server/lab/test/faults/rig"
)

const (
	// answerTime is how long a client that is being served may have to wait, on a busy machine.
	answerTime = 5 * time.Second
	// successorTime is the 15 s in which new clients are promised a successor, and some to spare.
	successorTime = 20 * time.Second
)

type site struct {
	*rig.Rig
	t *testing.T
}

func start(t *testing.T, o lab.Options) *site {
	o.Workers, o.EchoOnly = 1, true
	return &site{rig.Start(t, o), t}
}

func (s *site) run(cmd *exec.Cmd) string {
	s.t.Helper()
	r := labtest.Run(s.t, cmd)
	if r.Code != 0 {
		s.t.Fatalf("%v: exit status %d\n%s%s", cmd, r.Code, r.Stdout, r.Stderr)
	}
	return r.Stdout
}

func (s *site) on(node, script string) string {
	s.t.Helper()
	return s.run(s.Command(node, "sh", "-ec", script))
}

func (s *site) onRouter(script string) string {
	s.t.Helper()
	return s.run(exec.Command("ip", "netns", "exec", s.MustStatus().RouterNetns, "sh", "-ec", script))
}

// background runs a daemon on a node, until the test ends.
func (s *site) background(node string, argv ...string) {
	cmd := s.Command(node, append([]string{"env", "RELAY_CONFIG=" + os.DevNull}, argv...)...)
	s.Check(cmd.Start())
	s.t.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
}

// commandOf returns the arguments of a node's daemon.
func (s *site) commandOf(node, role string) []string {
	for _, p := range s.MustStatus().Node(node).Processes {
		if p.Role == role {
			text, err := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", p.PID))
			s.Check(err)
			return strings.Split(strings.TrimRight(string(text), "\x00"), "\x00")
		}
	}
	s.t.Fatalf("%s runs no %s", node, role)
	return nil
}

// every calls f again and again, until the test ends.
func (s *site) every(interval time.Duration, f func()) {
	var running sync.WaitGroup
	running.Go(func() {
		for ; s.t.Context().Err() == nil; time.Sleep(interval) {
			f()
		}
	})
	s.t.Cleanup(running.Wait)
}

func anyReset(errs []error) bool {
	return slices.ContainsFunc(errs, func(err error) bool { return errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE) })
}
