//go:build linux

package worker_test

import (
	"errors"
	"testing"

	"github.com/tidewater/relay"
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
