//go:build linux

package worker_test

import (
	"errors"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/internal/layer"
)

// stayThroughAYield has a Yield declined, and hands off at the release.
func (s *script) stayThroughAYield(server relay.Conn, id uint64) {
	release := server.Stay()
	s.send("yield{handoff:1 socket:%d}", id)
	s.expect(`declined{handoff:1 socket:%d reason:"the application is keeping the connection here for now"}`, id)
	s.send("resume{handoff:1 socket:%d}", id)
	release()
	check(s.t, server.SetReadDeadline(inAMinute()))
	wantError(s.t, readError(server), relay.ErrMoving)
	<-server.Moving()
	check(s.t, server.Handoff([]byte("s")))
	s.expect("available{socket:%d}", id)
}

func TestAMoveThatWasDeclinedBeginsAtTheRelease(t *testing.T) {
	s := newScript(t)
	_, server, id := s.open()
	s.stayThroughAYield(server, id)
	s.send("yield{handoff:2 socket:%d}", id)
	s.expect(`yielded{handoff:2 socket:%d cargo{state:"s" resumed:true untouched:true}}`, id)
	s.send("release{handoff:2 socket:%d}", id)
	s.catchUp()
}

func TestAConnectionThatTheAgentNoLongerWantsComesBack(t *testing.T) {
	s := newScript(t)
	client, server, id := s.open()
	s.stayThroughAYield(server, id)
	if server = accept(t, s.ln); string(server.State()) != "s" {
		t.Fatalf("the state is %q", server.State())
	}
	server.Stay()() // the request is not remembered twice
	converse(t, client, server)
	check(t, errors.Join(server.Close(), client.Close()))
}

func TestOutputThatThisHostRefusesIsNotTheClientsDelay(t *testing.T) {
	for name, refused := range map[string]bool{"refused here": true, "ignored by the client": false} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t, relay.ListenConfig{})
			defer s.server.Stay()()
			control(t, s.server, func(fd int) error {
				return unix.SetsockoptLinger(fd, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
			})
			if refused { // to TCP, a link that does not exist is like one that is full
				control(t, s.server, func(fd int) error { return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_BINDTOIFINDEX, 1<<30) })
			} else {
				dropAll := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}}
				control(t, s.client, func(fd int) error {
					return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, dropAll)
				})
			}
			check(t, write(s.server, []byte("hello")))
			for range 5 {
				s.Ask(s.a).Withdraw()
				time.Sleep(100 * time.Millisecond) // through a retransmission
			}
			if heldUp := layer.Base(s.server).HeldUp(); (heldUp == 0) != refused {
				t.Fatalf("it has held up a drain for %v", heldUp)
			}
		})
	}
}
