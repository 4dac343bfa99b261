package endings

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/labtest"
)

// A systemd that is busy draws out the moment in which an agent takes connections over.
func TestAnAgentThatCrashesAsItTakesConnectionsOver(t *testing.T) {
	t.Parallel()
	fleet := labtest.Start(t, lab.Options{Gateways: 1, Fronts: 1, Workers: 1, Buckets: 16, EchoOnly: true})
	s := (&world{Fleet: fleet, t: t}).supervise()
	vip := s.MustStatus().VIP4
	for _, when := range []string{"from the last agent, at once", "from the last agent, in their transfer"} {
		t.Log(when)
		old, want := s.startLeaver("at once"), map[string]bool{"state, buy 0": true}
		for i := range 100 {
			if s.orderAt(vip, fmt.Sprint("buy ", i)); i > 0 {
				want[fmt.Sprint("buy ", i)] = true
			}
		}
		s.check(old.exit())
		s.awaitShelves(1)
		s.stop(syscall.SIGKILL)
		catchUp := s.beBusy()
		s.launch()
		s.awaitTakeover()

		agent, heard := s.agent.Process, make(chan string, 2*len(want))
		if when == "from the last agent, at once" {
			s.check(agent.Kill())
		}
		next := s.listen("gw1", transports[0])
		go relay.Serve(next, func(c relay.Conn) { //nolint:errcheck // it ends with its listener
			_ = agent.Kill()
			input, _ := io.ReadAll(c)
			heard <- string(c.State()) + string(input)
		})
		s.restartAfter(catchUp)
		s.hearOnce(when, heard, want)
		s.awaitShelves(0)
		if s.check(next.Retire(t.Context())); len(heard) > 0 {
			t.Fatalf("%s: %q was served twice", when, <-heard)
		}
	}

	t.Log("from a worker that exited while no agent ran")
	old := s.startLeaver("at once")
	s.awaitConnections(0)
	s.order("buy")
	s.awaitConnections(1)
	s.stop(syscall.SIGKILL)
	s.check(old.exit())
	s.start()
	s.awaitTakeover()
	s.stop(syscall.SIGKILL)
	s.start()
	s.serveOnce("after an exit with no agent", map[string]bool{"state, buy": true})

	t.Run("from a worker, before the first link is stored", func(t *testing.T) {
		old := s.startCopier(vip)
		catchUp := s.beBusy()
		s.takeovers.Store(0)
		s.check(old.exit())
		s.awaitTakeover()
		s.check(s.agent.Process.Kill())
		s.showLoss(t, catchUp)
	})
	t.Run("from a worker that exited while it was paused", func(t *testing.T) {
		old := s.startCopier(vip)
		s.check(s.agent.Process.Signal(syscall.SIGSTOP))
		s.await("the agent to pause", func() bool {
			return unix.Waitid(unix.P_PID, s.agent.Process.Pid, new(unix.Siginfo), unix.WSTOPPED|unix.WNOWAIT, nil) == nil
		})
		s.check(errors.Join(old.exit(), s.agent.Process.Kill()))
		s.showLoss(t, func() {})
	})
}

// startCopier returns a worker with one copy, whose link the agent has accepted.
func (s *supervisor) startCopier(vip netip.Addr) leaver {
	s.awaitShelves(0)
	old := s.startLeaver("after Close")
	s.awaitConnections(0)
	s.orderAt(vip, "buy")
	old.says.Scan()
	s.await("the agent to accept the link", func() bool { return !s.hasWaitingLink() })
	return old
}

func (s *supervisor) hasWaitingLink() bool {
	waiting, _ := unix.Poll([]unix.PollFd{{Fd: int32(s.storedFD), Events: unix.POLLIN}}, 0)
	return waiting != 0
}

// showLoss looks at what an agent that has been killed leaves for the next.
func (s *supervisor) showLoss(t *testing.T, catchUp func()) {
	bug := testkit.KnownBug(t, "L8d")
	_ = s.agent.Wait()
	catchUp()
	s.stop(0)
	if s.shelves() == 0 && !s.hasWaitingLink() {
		bug.Errorf("nothing held the connection, and nobody read its input")
	}
	s.start()
}

// beBusy fills the supervisor's socket, and reads no more of it until catchUp.
func (s *supervisor) beBusy() (catchUp func()) {
	say := func(text string) (err error) {
		s.check(s.Enter("gw1", func() error {
			fd, failure := unix.Socket(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
			if failure == nil {
				err = unix.Sendto(fd, []byte(text), unix.MSG_DONTWAIT, &unix.SockaddrUnix{Name: s.notify.LocalAddr().String()})
				failure = unix.Close(fd)
			}
			return failure
		}))
		return err
	}
	s.busy.Lock()
	s.await("room in the socket", func() bool { return say("busy") == nil })
	s.awaitWord("busy")
	for say("FDNAME=filler") == nil {
	}
	return s.busy.Unlock
}

// restartAfter waits for the agent to die.
func (s *supervisor) restartAfter(catchUp func()) {
	_ = s.agent.Wait()
	catchUp()
	s.stop(0)
	s.start()
}

// Write is the agent's log.
func (s *supervisor) Write(p []byte) (int, error) {
	s.takeovers.Add(int32(bytes.Count(p, []byte("has exited without Retire"))))
	return s.t.Output().Write(p)
}

func (s *supervisor) awaitTakeover() {
	s.await("the agent to keep connections", func() bool { return s.takeovers.Swap(0) > 0 })
}
