//go:build linux

package worker_test

import (
	"strings"
	"testing"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/internal/worker"
	"github.com/tidewater/relay/relaytest"
)

// blamed asks for three connections whose handlers have just found Moving open. The first
// to be told does last and closes. It reports whether that would have stopped a drain.
func blamed(t *testing.T, p pile, last func(relay.Conn)) bool {
	t.Helper()
	f := relaytest.New(t)
	raw := f.Listen()
	ln := p.over(raw)
	var servers [3]relay.Conn
	for i := range servers {
		_, servers[i] = p.connect(t, f, ln)
		servers[i].Moving()
	}
	h := f.Ask(raw)
	var server relay.Conn
	select {
	case <-servers[0].Moving():
		server = servers[0]
	case <-servers[1].Moving():
		server = servers[1]
	case <-servers[2].Moving():
		server = servers[2]
	}
	last(server)
	check(t, server.Close())
	err := h.Abort()
	return err != nil && strings.Contains(err.Error(), "would stop a drain")
}

func TestAHandlerThatMovingWakesIsBlamedThoughItSaysGoodbye(t *testing.T) {
	eachPile(t, func(t *testing.T, p pile) {
		if !blamed(t, p, func(c relay.Conn) { check(t, write(c, []byte("bye"))) }) || !blamed(t, p, func(relay.Conn) {}) {
			t.Error("a drain would cut off all its clients")
		}
	})
}

// Its handler makes the same calls as that one, but never receives from Moving.
func TestADownloadThatEndsBeforeItLooksAgainIsNotAbandoned(t *testing.T) {
	f := relaytest.New(t)
	ln := f.Listen()
	var servers []relay.Conn
	for range 4 {
		_, server := pile{}.connect(t, f, ln)
		server.Moving()
		servers = append(servers, server)
	}
	h := f.Ask(ln)
	for _, server := range servers {
		eventually(t, "the move to ask", func() bool { return worker.Told(server) })
		check(t, write(server, []byte("the last piece")))
		check(t, server.Close())
	}
	if err := h.Abort(); err != nil && strings.Contains(err.Error(), "would stop a drain") {
		t.Errorf("it is blamed for writing its last piece and closing")
	}
}
