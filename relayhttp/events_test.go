package relayhttp_test

import (
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater/relay/relayhttp"
)

// count sends events up to last, a few bytes at a time, and only every third with an ID.
func count(last int) http.Handler {
	return relayhttp.Resumable(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "text/event-stream")
		n, _ := strconv.Atoi(r.Header.Get("Last-Event-ID"))
		for n++; n <= last && r.Context().Err() == nil; n++ {
			for piece := range strings.SplitAfterSeq(event(n), ":") {
				fmt.Fprint(w, piece)
				w.(http.Flusher).Flush()
			}
			time.Sleep(200 * time.Microsecond)
		}
	}))
}

func event(n int) string {
	if n%3 == 0 {
		return fmt.Sprintf("id: %d\ndata: %d\n\n", n, n)
	}
	return fmt.Sprintf("data: %d\n\n", n)
}

func TestAnEventStreamMovesWithNoGapOrRepeat(t *testing.T) {
	eachStack(t, func(t *testing.T, secure bool) {
		var fresh, resumed atomic.Int32
		s := newSite(t, secure, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if relayhttp.Resumed(r) {
				resumed.Add(1)
			} else {
				fresh.Add(1)
			}
			relayhttp.Resumable(count(1<<30)).ServeHTTP(w, r) // twice does no harm
		}))
		c := s.dial()
		c.send(get("/"))
		body := c.response()
		for n := 1; n <= 600; n++ {
			if expectText(t, body, event(n)); n%10 == 0 {
				s.move()
			} else if n%25 == 0 {
				s.Abort(s.workers[0])
			}
		}
		if fresh.Load() != 1 || resumed.Load() == 0 {
			t.Errorf("%d requests were fresh, and %d resumed", fresh.Load(), resumed.Load())
		}
	})
}

// idle sends its opening if it is new, and ends if it has moved here.
func idle(header http.Header, opening string, moved http.HandlerFunc) http.Handler {
	return relayhttp.Resumable(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if relayhttp.Resumed(r) {
			moved(w, r)
			return
		}
		w.Header().Set("Content-Type", "text/event-stream")
		for name, values := range header {
			w.Header()[name] = values
		}
		fmt.Fprint(w, opening)
		w.(http.Flusher).Flush()
		<-r.Context().Done()
	}))
}

func TestAStreamThatEndsAfterAMoveLeavesItsConnectionFit(t *testing.T) {
	mux := http.NewServeMux()
	mux.Handle("/events", idle(nil, "id: 7\n\n: alive\ndata: unfini", func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprintf(w, "data: after %s\n\n", r.Header.Get("Last-Event-ID"))
	}))
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, r.Header.Get("Last-Event-ID"), "page") })
	s := newSite(t, false, mux)
	c := s.dial()
	c.send(get("/events"))
	body := c.response()
	expectText(t, body, "id: 7\n\n: alive\n")
	s.move()
	if rest, err := io.ReadAll(body); string(rest) != "data: after 7\n\n" || err != nil {
		t.Fatalf("got %q, %v", rest, err)
	}
	c.send(get("/"))
	c.expect("page")
}

func TestAStreamThatCouldNotBeResumedStays(t *testing.T) {
	for name, c := range map[string]struct {
		header  http.Header
		opening string
	}{
		"no ID yet":          {nil, ": hello\n\n"},
		"an event after it":  {nil, "id: 1\n\ndata: x\n\n"},
		"its ID was cleared": {nil, "id: 1\n\nid\n\n"},
		"compressed":         {http.Header{"Content-Encoding": {"br"}}, "id: 1\n\n"},
		"not chunked":        {http.Header{"Transfer-Encoding": {"identity"}}, "id: 1\n\n"},
		"not events":         {http.Header{"Content-Type": {"text/plain"}}, "id: 1\n\n"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, false, idle(c.header, c.opening, nil))
			client := s.dial()
			client.send(get("/"))
			expectText(t, client.response(), c.opening)
			s.expectToStay("keeping the connection")
		})
	}
}

func TestARefusalAfterAMoveEndsTheStreamAndIsNoPartOfIt(t *testing.T) {
	refuse := func(w http.ResponseWriter, _ *http.Request) { http.Error(w, "data: no\n", http.StatusUnauthorized) }
	stream := idle(nil, "id: 1\n\n", refuse)
	for name, handler := range map[string]http.Handler{
		"by the handler": stream,
		"by middleware": http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if relayhttp.Resumed(r) {
				refuse(w, r)
			} else {
				stream.ServeHTTP(w, r)
			}
		}),
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, false, handler)
			c := s.dial()
			c.send(get("/"))
			expectText(t, c.response(), "id: 1\n\n")
			if rest, err := s.moveToARefusal(c.r); strings.TrimSpace(string(rest)) != "" || err != nil {
				t.Fatalf("the client got %q, %v", rest, err)
			}
		})
	}
}

func TestAStreamMovesThoughItsMiddlewareHasBegunTheResponse(t *testing.T) {
	for name, c := range map[string]struct {
		begin    func(http.ResponseWriter)
		preamble string
	}{
		"with a flush":     {begin: func(w http.ResponseWriter) { w.(http.Flusher).Flush() }},
		"with its status":  {begin: func(w http.ResponseWriter) { w.WriteHeader(http.StatusOK) }},
		"with a greeting":  {begin: func(w http.ResponseWriter) { fmt.Fprint(w, "data: hello\n\n") }, preamble: "data: hello\n\n"},
		"with early hints": {begin: func(w http.ResponseWriter) { w.WriteHeader(http.StatusEarlyHints) }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSite(t, false, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				w.Header().Set("Content-Type", "text/event-stream")
				c.begin(w)
				ticker.ServeHTTP(w, r)
			}))
			client := s.dial()
			client.send(get("/"))
			body := client.response()
			if body == http.NoBody { // the hints
				body = client.response()
			}
			expectText(t, body, c.preamble)
			s.expectTicksThroughMoves(body)
		})
	}
}

func TestMiddlewareThatSendsTheHeadAndThenRefusesAddsNothingToAStream(t *testing.T) {
	s := newSite(t, false, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "text/event-stream")
		if w.(http.Flusher).Flush(); relayhttp.Resumed(r) {
			fmt.Fprint(w, "data: no\n\n")
		} else {
			idle(nil, "id: 1\n\n", nil).ServeHTTP(w, r)
		}
	}))
	c := s.dial()
	c.send(get("/"))
	expectText(t, c.response(), "id: 1\n\n")
	if rest, err := s.moveToARefusal(c.r); strings.TrimSpace(string(rest)) != "" || err != nil {
		t.Fatalf("the client got %q, %v", rest, err)
	}
}

func TestAStreamMovesThoughItsHandlerSendsEarlyHints(t *testing.T) {
	s := newSite(t, false, relayhttp.Resumable(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.WriteHeader(http.StatusEarlyHints)
		w.Header().Set("Content-Type", "text/event-stream")
		fmt.Fprintf(w, "id: %s1\n\n", r.Header.Get("Last-Event-ID"))
		w.(http.Flusher).Flush()
		<-r.Context().Done()
	})))
	c := s.dial()
	c.send(get("/"))
	c.response() // the hints
	body := c.response()
	expectText(t, body, "id: 1\n\n")
	s.move()
	expectText(t, body, "id: 11\n\n")
}
