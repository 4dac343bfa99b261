package crash

import (
	"fmt"
	"io"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/testkit/sabotage"
)

// longPause is longer than an agent waits for a worker that it cannot see.
const longPause = 63 * time.Second

func TestAWorkerThatSleepsThroughItsRestartServesNothingTwice(t *testing.T) {
	t.Parallel()
	for _, at := range []sabotage.Point{"before-commit", "after-commit"} {
		t.Run(string(at), func(t *testing.T) {
			s := newStage(t, 2)
			loser := s.sleepThroughRestart(s.source, at)
			time.Sleep(longPause)
			loser.signal(syscall.SIGCONT)
			if orders := loser.retire(); orders != "" {
				t.Fatalf("it took an order that the other worker had taken: %q", orders)
			}
		})
	}
}

// sleepThroughRestart kills an agent in a transfer, and pauses the worker that
// is to lose it. The other serves the connection to its end.
func (s *stage) sleepThroughRestart(gateway string, at sabotage.Point) (loser *clerk) {
	old := s.hire(gateway, prompt)
	conn := s.order()
	s.Eventually("the clerk had read the order", func() bool { return strings.HasPrefix(s.sockets(gateway, "established"), "0 ") })
	replacement := s.hire(gateway, prompt)

	trap := s.set(gateway, sabotage.Order{At: at})
	old.signal(syscall.SIGTERM)
	<-trap.Sprung()
	trap.Lift()
	winner, loser := old, replacement
	if at == "after-commit" {
		winner, loser = replacement, old
	}
	loser.pause()
	s.Do("restart-agent", gateway)

	s.Check(conn.CloseWrite())
	winner.expectOrder()
	_, err := io.Copy(io.Discard, conn)
	s.Check(err)
	return loser
}

func TestADrainWaitsForAWorkerWithoutALink(t *testing.T) {
	s := newStage(t, 2)
	c := s.hire(s.source, tardy)
	s.Check(s.order().CloseWrite())
	s.Eventually("both ends had closed", func() bool { return s.sockets(s.source, "time-wait") != "" })
	c.pause()
	s.Do("kill-agent", s.source)
	s.Do("restart-agent", s.source)

	s.expectDrainToWaitFor(c)
	c.signal(syscall.SIGCONT)
	if r := s.Relay("drain", s.source, "--within", "2s"); r.Code != 1 {
		t.Fatalf("the order is still unread, and the drain exited with %d", r.Code)
	}
	s.Check(c.stdin.Close())
	c.expectOrder()
	s.drain(s.source)
}

func TestADrainDoesNotWaitForAWorkerThatHasDied(t *testing.T) {
	s := newStage(t, 2)
	c := s.hire(s.source, prompt)
	conn := s.order()
	s.Do("kill-agent", s.source)
	c.kill()
	conn.Close()
	s.Do("restart-agent", s.source)
	s.Eventually("a drain succeeded", func() bool { return s.startDrain(t.Context()) == nil })
}

// It may have accepted a client, and been paused before it could say so.
func TestADrainWaitsForAPausedWorkerThatSeemsIdle(t *testing.T) {
	s := newStage(t, 2)
	s.hire(s.target, prompt) // or the drain would have nowhere to send that port's clients
	c := s.hire(s.source, prompt)
	c.pause()
	s.expectDrainToWaitFor(c)
	c.signal(syscall.SIGCONT)
	s.drain(s.source)
}

func (s *stage) expectDrainToWaitFor(c *clerk) {
	s.t.Helper()
	r := s.Relay("drain", s.source, "--within", "6s")
	if worker := fmt.Sprintf("worker %d/pid-%d-", clerkPort, c.Process.Pid); r.Code != 1 || !strings.Contains(r.Stderr, worker) {
		s.t.Fatalf("the drain should fail and name %q; it exited with %d: %s", worker, r.Code, r.Stderr)
	}
}

// The kernel would keep its socket for longer than a drain waits.
func TestADrainDoesNotWaitForTheClientOfADeadWorkerToClose(t *testing.T) {
	s := newStage(t, 2)
	c := s.hire(s.source, prompt)
	conn := s.order()
	s.Eventually("the clerk had read the order", func() bool { return strings.HasPrefix(s.sockets(s.source, "established"), "0 ") })
	c.kill()
	_, err := io.Copy(io.Discard, conn)
	s.Check(err)
	s.drain(s.source)
	conn.Close()
}
