package endings

import (
	"fmt"
	"io"
	"syscall"
	"testing"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/labtest"
)

func TestWhatAWorkerLeavesOutlastsItsAgentsCrash(t *testing.T) {
	t.Parallel()
	fleet := labtest.Start(t, lab.Options{Gateways: 2, Fronts: 1, Workers: 1, Buckets: 16, EchoOnly: true})
	s := (&world{Fleet: fleet, t: t}).supervise()
	for _, when := range []string{"while they wait", "in their transfer", "in a drain"} {
		t.Log(when)
		s.MustRelay("undrain", "gw1")
		s.MustRelay("drain", "gw2")
		s.MustRelay("undrain", "gw2")
		s.crashAndCheck(when)
	}
}

func (s *supervisor) crashAndCheck(when string) {
	const clients = 300
	old, want := s.startLeaver("at once"), map[string]bool{"state, buy 0": true}
	vip := s.MustStatus().VIP4
	for i := range clients {
		if s.orderAt(vip, fmt.Sprint("buy ", i)); i > 0 {
			want[fmt.Sprint("buy ", i)] = true
		}
	}
	exited := s.beginExit(old)

	gateway := map[string]string{"while they wait": "gw1", "in their transfer": "gw1", "in a drain": "gw2"}[when]
	if when == "while they wait" {
		s.stop(syscall.SIGKILL)
		s.start()
	}
	// The agent dies as the first is served, when others are on their way.
	next, heard, agent := s.listen(gateway, transports[0]), make(chan string, 2*clients), s.agent.Process
	go relay.Serve(next, func(c relay.Conn) { //nolint:errcheck // it ends with its listener
		if when != "while they wait" {
			_ = agent.Kill()
		}
		input, _ := io.ReadAll(c)
		heard <- string(c.State()) + string(input)
	})
	if when == "in a drain" {
		drain := s.RelayCommand("drain", "gw1")
		s.check(drain.Start())
		defer drain.Wait() //nolint:errcheck // its agent dies
	}
	if when != "while they wait" {
		s.stop(0)
		s.start()
	}
	if when == "in a drain" {
		s.MustRelay("drain", "gw1")
	}
	s.hearOnce(when, heard, want)
	s.check(<-exited)
	s.check(next.Retire(s.t.Context()))
	if len(heard) > 0 {
		s.t.Fatalf("%s: %q was served twice", when, <-heard)
	}
}
