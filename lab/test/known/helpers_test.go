package known

import (
	"os/exec"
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
