package crash

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"syscall"
	"testing"

	"github.com/tidewater/relay/server/internal/testkit/sabotage"
	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/labtest"
	"github.com/tidewater/relay/server/lab/test/crowd"
	"github.com/tidewater/relay/server/lab/test/faults/rig"
)

func TestAnotherWorkerTakesWhatAnAdopterDiedWithBeforeTheCommit(t *testing.T) {
	s := newStageOf(t, lab.Options{Gateways: 2, Workers: 2, Grace: rig.ShortGrace})
	conns := s.dial()
	trap := s.set(s.source, sabotage.Order{At: "before-commit", Hang: true, Port: crowd.EchoPort})
	var moved labtest.Result
	done := s.inBackground(func(context.Context) error {
		moved = s.Relay("move", "--from", s.source, "--to", s.target, "--count", "1")
		return nil
	})
	if !sprung(trap, done) {
		t.Fatal("no handoff came to its commit with a connection")
	}
	adopters := func() (pids []int) {
		held := labtest.Run(t, s.Command(s.target, "ss", "-Htnp", "sport", "=", fmt.Sprint(":", crowd.EchoPort))).Stdout
		for _, m := range regexp.MustCompile(`"echo",pid=(\d+)`).FindAllStringSubmatch(held, -1) {
			pid, _ := strconv.Atoi(m[1])
			pids = append(pids, pid)
		}
		return pids
	}
	first := adopters()
	if len(first) == 0 {
		t.Fatal("no worker has adopted a connection")
	}
	s.Check(syscall.Kill(first[0], syscall.SIGKILL))
	s.Eventually("another worker had them", func() bool { now := adopters(); return len(now) == len(first) && !slices.Contains(now, first[0]) })
	trap.Lift()
	if <-done; moved.Code != 0 {
		t.Errorf("the move: %+v", moved)
	}
	s.ExpectEchoes(conns)
}
