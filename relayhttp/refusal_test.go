package relayhttp_test

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/tidewater/relay/relayhttp"
)

// moveToARefusal returns the rest of r, once its stream has ended in a way that fails a drain.
func (s *site) moveToARefusal(r io.Reader) (rest []byte, err error) {
	s.t.Helper()
	early := s.TryMove(s.workers[0], s.workers[1])
	rest, err = io.ReadAll(r)
	if verdict := errors.Join(early, s.Ask(s.workers[1]).Abort()); !strings.Contains(fmt.Sprint(verdict), "would stop a drain") {
		s.t.Errorf("the drain was told %v", verdict)
	}
	return rest, err
}

func TestMiddlewareThatEndsAMovedStreamFailsTheDrain(t *testing.T) {
	for name, moved := range map[string]http.HandlerFunc{
		"says nothing": func(http.ResponseWriter, *http.Request) {},
		"panics":       func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) },
		"has a handler that panics": relayhttp.Resumable(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Type", "text/event-stream")
			panic(http.ErrAbortHandler)
		})).ServeHTTP,
		"compresses": func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Content-Encoding", "br")
			ticker.ServeHTTP(w, r)
		},
	} {
		t.Run(name, func(t *testing.T) {
			eachStack(t, func(t *testing.T, secure bool) {
				s := newSite(t, secure, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					if relayhttp.Resumed(r) {
						moved(w, r)
					} else {
						idle(nil, "id: 1\n\n", nil).ServeHTTP(w, r)
					}
				}))
				c := s.dial()
				c.send(get("/"))
				body := c.response()
				expectText(t, body, "id: 1\n\n")
				if rest, err := s.moveToARefusal(body); len(rest) > 0 || err == nil {
					t.Fatalf("the client got %q, %v", rest, err)
				}
			})
		})
	}
}

func TestAClientThatLeavesAMovedStreamFailsNoDrain(t *testing.T) {
	s := newSite(t, false, idle(nil, "id: 1\n\n", func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }))
	c := s.dial()
	c.send(get("/"))
	expectText(t, c.response(), "id: 1\n\n")
	s.move()
	must(t, c.Conn.(*net.TCPConn).CloseWrite())
	_, _ = io.ReadAll(c.r)
	s.dial() // for the next move to ask for
	if verdict := s.Ask(s.workers[0]).Abort(); strings.Contains(fmt.Sprint(verdict), "would stop a drain") {
		t.Error(verdict)
	}
}
