//go:build linux

package relay_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/relaytest"
)

// blamed asks for three connections whose handlers have just found Moving open. Each then
// does last and closes. It reports whether that would have stopped a drain.
func blamed(t *testing.T, p pile, last func(relay.Conn)) bool {
	t.Helper()
	f := relaytest.New(t)
	raw := f.Listen()
	ln := p.over(raw)
	servers := map[relay.Conn]<-chan struct{}{}
	for range 3 {
		_, server := p.connect(t, f, ln)
		servers[server] = server.Moving()
	}
	h := f.Ask(raw)
	for server, asked := range servers {
		<-asked
		last(server)
		check(t, server.Close())
	}
	err := h.Abort()
	return err != nil && strings.Contains(err.Error(), "would stop a drain")
}

func TestADownloadThatEndsBeforeItLooksAgainIsNotAbandoned(t *testing.T) {
	for _, p := range []pile{{}, {tls: true}, {ws: true}, {true, true}} {
		t.Run(fmt.Sprintf("%+v", p), func(t *testing.T) {
			piece := func(c relay.Conn) { check(t, write(c, []byte("piece"))) }
			look := func(c relay.Conn) { <-c.Moving() }
			if blamed(t, p, piece) {
				t.Error("it is blamed for writing its last piece and closing")
			}
			if !blamed(t, p, func(c relay.Conn) { piece(c); look(c) }) {
				t.Error("it is not blamed for closing when it has seen Moving")
			}
			if !blamed(t, p, func(c relay.Conn) { look(c); piece(c) }) {
				t.Error("it is not blamed for saying goodbye when it has seen Moving")
			}
			if !blamed(t, p, func(relay.Conn) {}) {
				t.Error("it is not blamed for closing when Moving wakes it")
			}
		})
	}
}

func TestADownloadThatEndsWithAWaitIsNotAbandoned(t *testing.T) {
	bug := testkit.KnownBug(t, "H50b")
	if blamed(t, pile{}, func(relay.Conn) { /* its source says that there is no more */ }) {
		bug.Errorf("it is taken for one that Moving woke")
	}
}
