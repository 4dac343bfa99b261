package relayhttp_test

import (
	"io"
	"net/http"
	"testing"
	"time"
)

// With no move the first handler would still be writing, so the second request's time would not have begun.
func TestAPipelinedRequestIsNotChargedWithWhatAMoveLeftOfTheLastResponse(t *testing.T) {
	t.Parallel()
	eachStack(t, func(t *testing.T, secure bool) {
		t.Parallel()
		s := newSiteWith(t, secure, smallBuffer, nil, &http.Server{ReadTimeout: 2 * short, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if body, _ := io.ReadAll(r.Body); r.Method == http.MethodPost {
				_, _ = w.Write(body)
			} else {
				_, _ = io.WriteString(w, longPage)
			}
		})})
		c := s.dial()
		c.send(get("/") + "POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 4\r\nExpect: 100-continue\r\n\r\n")
		first := c.response()
		s.drain()
		time.Sleep(short * 5 / 2)
		if got, err := io.ReadAll(first); string(got) != longPage || err != nil {
			t.Fatalf("got %d bytes, %v", len(got), err)
		}
		c.expect("")
		c.send("body")
		c.expect("body")
	})
}

func TestAnUnfinishedBodyBehindABacklogHoldsUpNoDrainWithReadTimeoutAlone(t *testing.T) {
	for name, field := range map[string]string{"sent at once": "", "asked for": "Expect: 100-continue\r\n"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSiteWith(t, false, smallBuffer, nil, &http.Server{ReadTimeout: short, IdleTimeout: time.Hour, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				_, _ = io.Copy(io.Discard, r.Body)
				if r.Method == http.MethodGet {
					_, _ = io.WriteString(w, longPage)
				}
			})})
			c := s.dial()
			c.send(get("/") + "POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 4\r\n" + field + "\r\n")
			c.response()
			for range 3 {
				s.drain()
				s.workers[0], s.workers[1] = s.workers[1], s.workers[0]
				time.Sleep(100 * time.Millisecond) // usually enough for the POST to be read
			}
		})
	}
}
