package hold_test

import (
	"bufio"
	"errors"
	"fmt"
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/tidewater/relay/proxy/internal/hold"
)

func TestAClientThatWaitsForABusyBackendCanMove(t *testing.T) {
	w := newWorld(t, hold.Config{Calls: 1, Timeout: 2 * patience, Outage: 2 * patience})
	first, second := w.dial(""), w.dial("")
	first.send("wait")
	w.expectHeard("TEXT wait ada")
	second.send("next")
	for hold.Waiting() == 0 {
		w.check(w.ctx.Err())
		time.Sleep(time.Millisecond)
	}
	for w.fleet.Count(w.there) == 0 {
		w.check(w.ctx.Err())
		_ = w.fleet.TryMove(w.here, w.there) // the first must stay
	}
	w.equal(second.read(), "next")
	w.expectHeard("TEXT next ada")
	close(w.gate)
	first.send("last")
	w.expectHeard("TEXT last ada") // and nothing twice
}

func TestACallThatHangsGivesUpItsTurn(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Calls: 1, Timeout: 3 * time.Second})
	hung, other := w.dial(""), w.dial("")
	hung.send("wait")
	w.expectHeard("TEXT wait ada")
	other.echo("next")
	close(w.gate)
	hung.echo("last")
}

func TestADeadBackendIsTriedAtABoundedRate(t *testing.T) {
	w := newWorld(t, hold.Config{Calls: 1})
	w.backend.Close()
	began := time.Now()
	for range 4 {
		_, response, _ := websocket.Dial(w.ctx, "ws://"+w.here.Addr().String(), nil) //nolint:bodyclose // Dial owns it
		w.equal(response.StatusCode, http.StatusBadGateway)
	}
	if took := time.Since(began); took < 600*time.Millisecond {
		t.Errorf("it was tried 4 times in %v", took)
	}
}

// Whoever sends the first FIN keeps its port for a minute.
func TestIdleConnectionsToTheBackendLeaveNoPortInUse(t *testing.T) {
	w := newWorld(t, hold.Config{})
	w.backend.Close()
	ln, err := w.listenAsBackend()
	w.check(err)
	defer ln.Close()
	go websocket.Dial(w.ctx, "ws://"+w.here.Addr().String(), nil) //nolint:errcheck,bodyclose // it is refused
	conn, err := ln.Accept()
	w.check(err)
	defer conn.Close()
	in := bufio.NewReader(conn)
	for line := ""; line != "OPEN\r\n"; w.check(err) {
		line, err = in.ReadString('\n')
	}
	fmt.Fprint(conn, "HTTP/1.1 403 Forbidden\r\nContent-Length: 0\r\n\r\n")
	if _, err := in.ReadByte(); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the connection ended with %v", err)
	}
}
