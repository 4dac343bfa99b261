//go:build linux

package worker_test

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/internal/layer/layertest"
	"github.com/tidewater/relay/relaytest"
	"github.com/tidewater/relay/relaytls"
)

// serveHTTP is a server of which only the listener was changed. It streams a request's body back.
func serveHTTP(ln net.Listener) {
	go func() {
		_ = http.Serve(ln, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { _, _ = io.Copy(w, r.Body) }))
	}()
}

func post(t *testing.T, client net.Conn) {
	t.Helper()
	_, _ = fmt.Fprint(client, "POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 4\r\n\r\ngoal")
	response, err := http.ReadResponse(bufio.NewReader(client), nil)
	check(t, err)
	defer response.Body.Close()
	expect(t, response.Body, []byte("goal"))
}

func TestAServerThatHasNotOptedInLosesNoConnection(t *testing.T) {
	server, client := layertest.Configs()
	for name, secure := range map[string]bool{"tcp": false, "tls": true} {
		t.Run(name, func(t *testing.T) {
			f := relaytest.New(t)
			a, b := f.Listen(), f.Listen()
			if secure {
				a = relaytls.NewListener(a, server)
			}
			serveHTTP(a)
			var c net.Conn = f.Dial(a)
			if secure {
				c = tls.Client(c, client)
			}
			post(t, c)
			wantReason(t, f.TryMove(a, b), "has not opted in")
			post(t, c)
		})
	}
}

// It would take the middle of a conversation for the start of one.
func TestAServerThatHasNotOptedInIsGivenNoConnection(t *testing.T) {
	f := relaytest.New(t)
	a, b := f.Listen(), f.Listen()
	serve(echo, a)
	serveHTTP(b)
	post(t, f.Dial(b))
	client := f.Dial(a)
	echoes(t, client)
	wantReason(t, f.TryMove(a, b), "has not opted in")
	echoes(t, client)
}

func TestCheckStateOptsIn(t *testing.T) {
	f := relaytest.New(t)
	a, b := f.Listen(), f.Listen()
	a.CheckState(func([]byte) error { return nil })
	client := f.Dial(a)
	server, err := a.Accept()
	check(t, err)
	go echo(server.(relay.Conn))
	f.Move(a, b)
	converse(t, client, accept(t, b))
}

func TestTheAgentHearsThatAServerHasNotOptedIn(t *testing.T) {
	s := newScript(t)
	serveHTTP(s.ln)
	if !s.relink().GetStationary() {
		t.Fatal("its Hello does not say so")
	}
}

func TestClosingInsteadOfHandingOffIsReported(t *testing.T) {
	s := newScript(t)
	client, server, id := s.open()
	s.send("yield{handoff:1 socket:%d}", id)
	wantError(t, readError(server), relay.ErrMoving)
	check(t, server.Close())
	s.expect("abandoned{socket:%d}", id)
	s.expect(`declined{handoff:1 socket:%d reason:"the application closed it instead of handing it off"}`, id)
	check(t, client.Close())
	s.expect("closed{socket:%d}", id)
}

func TestClosesThatAMoveDidNotCauseAreNotReported(t *testing.T) {
	for name, before := range map[string]func(scene){
		"unaware of the move": func(scene) {},
		"deaf to Moving":      func(s scene) { s.server.Moving() },
		"on purpose":          func(s scene) { _ = readError(s.server); s.server.Stay() },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t, relay.ListenConfig{})
			h := s.Ask(s.a)
			before(s)
			check(t, s.server.Close())
			_ = h.Abort()
			s.Move(s.a, s.b)
		})
	}
}

func TestClosingOnMovingIsReportedOnceItIsAHabit(t *testing.T) {
	f := relaytest.New(t)
	a, b := f.Listen(), f.Listen()
	serve(func(c relay.Conn) {
		_ = write(c, []byte("hi"))
		select {
		case <-c.Moving():
		case <-t.Context().Done(): // the trial has spared it
		}
	}, a)
	for range 3 {
		expect(t, f.Dial(a), []byte("hi"))
	}
	wantReason(t, f.TryMove(a, b), "closed instead of handed off")
}
