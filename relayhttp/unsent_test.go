package relayhttp_test

import (
	"fmt"
	"io"
	"net/http"
	"testing"

	"github.com/tidewater/relay/relayhttp"
)

// No other host could repeat it.
func TestAStreamStaysWhileAnEventWithNoIDIsUnsent(t *testing.T) {
	const unsent = "id: 1\n\ndata: for you\n\nid: 1\n\n"
	written, flush := make(chan struct{}), make(chan struct{})
	s := newSite(t, false, relayhttp.Resumable(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if relayhttp.Resumed(r) {
			thousand.ServeHTTP(w, r)
			return
		}
		w.Header().Set("Content-Type", "text/event-stream")
		fmt.Fprint(w, "id: 1\n\n")
		w.(http.Flusher).Flush()
		fmt.Fprint(w, unsent)
		close(written)
		<-flush
		w.(http.Flusher).Flush()
		<-r.Context().Done()
	})))
	c := s.dial()
	c.send(get("/"))
	<-written
	s.expectToStay("keeping the connection")
	close(flush)
	s.move()
	expectText(t, c.response(), "id: 1\n\n"+unsent+numberedEvent(2))
}

func TestAGreetingPinsNoStreamWhoseRequestNamedAnID(t *testing.T) {
	s := newSite(t, false, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "text/event-stream")
		fmt.Fprint(w, "data: hello\n\n")
		idle(nil, ": ping\n\n", thousand.ServeHTTP).ServeHTTP(w, r)
	}))
	c := s.dial()
	c.send("GET / HTTP/1.1\r\nHost: a\r\nLast-Event-ID: 7\r\n\r\n")
	body := c.response()
	expectText(t, body, "data: hello\n\n: ping\n\n")
	s.move()
	expectText(t, body, numberedEvent(8))
}

// Gin names the type only with an event.
func TestAMovedStreamWithNothingMoreToSayEndsCleanly(t *testing.T) {
	s := newSite(t, false, idle(nil, "id: 1\n\n", func(http.ResponseWriter, *http.Request) {}))
	c := s.dial()
	c.send(get("/"))
	body := c.response()
	expectText(t, body, "id: 1\n\n")
	s.move()
	if rest, err := io.ReadAll(body); len(rest) > 0 || err != nil {
		t.Fatalf("the client got %q, %v", rest, err)
	}
}
