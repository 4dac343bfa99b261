package crash

import (
	"errors"
	"io"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/testkit/sabotage"
)

// An adoption is one order, half sent, on its way to a clerk that is doomed.
type adoption struct {
	*stage
	conn   *net.TCPConn
	doomed *clerk
}

func newAdoption(t *testing.T) adoption {
	s := newStage(t, 2)
	s.hire(s.source, prompt)
	return adoption{s, s.order(), s.hire(s.target, prompt)}
}

// crash kills the clerk while the target's agent hangs at a point, with a dormant socket.
func (a adoption) crash(o sabotage.Order) {
	o.Hang = true
	for range tries {
		trap := a.set(a.target, o)
		if sprung(trap, a.inBackground(a.startDrain)) && a.sockets(a.target, "established") != "" {
			a.doomed.kill()
			trap.Lift()
			return
		}
		trap.Lift() // it missed a deadline, so go there and back again
		a.turn()
		a.turn()
	}
	a.t.Fatalf("%s was never reached", o.At)
}

func TestAWorkerThatCrashesWithADormantSocket(t *testing.T) {
	t.Parallel()
	for name, order := range map[string]sabotage.Order{
		"before its vote costs nothing":          {At: "after-adopt"},
		"in a handoff that aborts costs nothing": {Lose: "vote", At: "before-query"},
	} {
		t.Run(name, func(t *testing.T) {
			a := newAdoption(t)
			if order.Lose == "" {
				a.doomed.pause()
			}
			a.crash(order)
			a.Eventually("the agent missed the clerk", func() bool { return a.Gateway(a.target).Listeners < a.Gateway(a.source).Listeners })
			replacement := a.hire(a.target, prompt)
			a.turn()
			a.Check(a.conn.CloseWrite())
			replacement.expectOrder()
		})
	}
	t.Run("after the commit loses only its own", func(t *testing.T) {
		a := newAdoption(t)
		a.gather()
		a.crash(sabotage.Order{At: "before-activate", Port: clerkPort})
		a.Eventually("the agent missed the clerk", func() bool { return a.Gateway(a.target).Listeners < a.Gateway(a.source).Listeners })
		a.hire(a.target, prompt) // or no more buckets could go there
		a.turn()
		a.checkClients()
		a.Check(a.conn.SetDeadline(time.Now().Add(time.Minute)))
		if _, err := a.conn.Read(make([]byte, 1)); !errors.Is(err, io.EOF) && !errors.Is(err, syscall.ECONNRESET) {
			t.Fatalf("its client should be told of the end, and got %v", err)
		}
	})
}
