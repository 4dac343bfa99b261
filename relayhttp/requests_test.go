package relayhttp_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater/relay/relayhttp"
	"github.com/tidewater/relay/relaytest"
	"github.com/tidewater/relay/relayws"
)

// describe answers with what it was sent, and counts its requests.
func describe(served *atomic.Int32) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		served.Add(1)
		body, _ := io.ReadAll(r.Body)
		fmt.Fprintf(w, "%s %s%s %t", r.URL.Path, body, r.Trailer.Get("Sum"), r.TLS != nil && r.TLS.ServerName != "")
	}
}

func TestAMoveAtEachOffsetOfPipelinedRequests(t *testing.T) {
	requests := []string{
		get("/get"),
		"POST /sized HTTP/1.1\r\nHost: a\r\nContent-Length: 6\r\n\r\na\r\n\r\nb\r\n", // and the blank line of old browsers
		"POST /chunked HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n3;x=y\r\n0\r\n\r\n2\r\nde\r\n0\r\nSum: 5\r\n\r\n",
		"GET /bare HTTP/1.1\nHost: a\n\n",
	}
	answers := []string{"/get ", "/sized a\r\n\r\nb", "/chunked 0\r\nde5", "/bare "}
	stream := strings.Join(requests, "")
	inBody := func(cut int) bool {
		return cut >= strings.Index(stream, "a\r\n\r\nb") && cut < strings.Index(stream, "\r\nPOST /chunked") ||
			cut >= strings.Index(stream, "3;x") && cut < strings.Index(stream, "GET /bare")
	}
	eachStack(t, func(t *testing.T, secure bool) {
		var served atomic.Int32
		s := newSite(t, secure, describe(&served))
		c := s.dial()
		for cut := range len(stream) {
			c.send(stream[:cut])
			time.Sleep(time.Millisecond) // usually enough for net/http to have read it
			if inBody(cut) {
				_ = s.TryMove(s.workers[0], s.workers[0]) // it must wait, if the head has been read
				c.send(stream[cut:])
				s.move()
			} else {
				s.move()
				c.send(stream[cut:])
			}
			for _, answer := range answers {
				c.expect(fmt.Sprint(answer, " ", secure))
			}
		}
		if want := len(stream) * len(requests); int(served.Load()) != want {
			t.Errorf("%d requests were served, and %d sent", served.Load(), want)
		}
	})
}

func TestARequestFinishesWhereItBeganAndHearsOfADrain(t *testing.T) {
	waiting := make(chan struct{})
	s := newSite(t, false, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/poll" {
			draining := relayhttp.Draining(r)
			close(waiting)
			<-draining
		}
		fmt.Fprint(w, r.URL.Path)
	}))
	c := s.dial()
	c.send(get("/poll") + get("/next"))
	<-waiting
	s.expectToStay("keeping the connection")
	s.AnnounceDrain(s.workers[0])
	s.move()
	c.expect("/poll")
	c.expect("/next")
}

func TestAHijackedConnectionWorksAndIsNamed(t *testing.T) {
	s := newSite(t, false, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if c, buffered, err := http.NewResponseController(w).Hijack(); err == nil {
			defer c.Close()
			_, _ = io.Copy(c, buffered.Reader)
		}
	}))
	c := s.dial()
	c.send(get("/") + "\n\nearly")
	expectText(t, c.r, "\n\nearly")
	s.expectToStay("hijacked")
	c.send("later\n\n")
	expectText(t, c.r, "later\n\n")
}

func TestHTTP2WorksIsNamedAndMayBeAskedToLeave(t *testing.T) {
	for name, options := range map[string][]relayhttp.Option{"by default": nil, "with GOAWAY": {relayhttp.WithGoAway()}} {
		t.Run(name, func(t *testing.T) {
			finish := make(chan struct{})
			s := newSite(t, true, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				fmt.Fprint(w, r.Proto, " ", r.TLS.NegotiatedProtocol)
				w.(http.Flusher).Flush()
				<-finish
				fmt.Fprint(w, " done")
			}), options...)
			var dialled atomic.Int32
			transport := &http.Transport{TLSClientConfig: s.tls, ForceAttemptHTTP2: true, DialContext: func(context.Context, string, string) (net.Conn, error) {
				return s.Dial(s.workers[min(dialled.Add(1)-1, 1)]), nil
			}}
			// HTTP/2 has its own pool. In the other, the first connection can turn up late, and cost the second request a dial.
			transport.MaxIdleConnsPerHost = -1
			defer transport.CloseIdleConnections()
			fetch := func() io.ReadCloser {
				response, err := (&http.Client{Transport: transport}).Get("https://scores.test/") //nolint:bodyclose // it is read to its end
				must(t, err)
				expectText(t, response.Body, "HTTP/2.0 h2")
				return response.Body
			}

			body := fetch()
			s.expectToStay("it uses HTTP/2, which cannot move, on port ")
			s.AnnounceDrain(s.workers[0])
			close(finish)
			expectText(t, body, " done")
			must(t, body.Close())
			for began := time.Now(); options != nil && s.Count(s.workers[0]) > 0; time.Sleep(time.Millisecond) {
				if time.Since(began) > time.Minute {
					t.Fatal("the connection never ended")
				}
			}
			if expectText(t, fetch(), " done"); int(dialled.Load()) != 1+len(options) {
				t.Errorf("the client made %d connections", dialled.Load())
			}
		})
	}
}

func TestServeEndsWhenItsListenerHasRetired(t *testing.T) {
	f := relaytest.New(t)
	old, next := f.Listen(), f.Listen()
	var served atomic.Int32
	ended := make(chan error)
	go func() { ended <- relayhttp.Serve(&http.Server{Handler: describe(&served)}, old) }()
	go func() { _ = relayhttp.Serve(&http.Server{Handler: describe(&served)}, next) }()
	s := &site{Fleet: f, t: t}
	s.workers[0] = old
	c := s.dial()
	must(t, old.Retire(t.Context()))
	if err := <-ended; !errors.Is(err, http.ErrServerClosed) {
		t.Errorf("Serve: %v", err)
	}
	c.send(get("/"))
	c.expect("/  false")
}

func TestAWebSocketThatNothingCouldResumeStays(t *testing.T) {
	upgrader := &relayws.Upgrader{MovedIn: func(*relayws.Conn) {}} // but its Listener is not used
	s := newSite(t, false, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if c, err := upgrader.Upgrade(w, r); err == nil {
			defer c.Close()
			_, _ = io.Copy(c, c)
		}
	}))
	c := s.dial()
	c.send(get("/"))
	c.expect("Bad Request\n")
	c.send("GET / HTTP/1.1\r\nHost: a\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n" +
		"Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\nSec-WebSocket-Version: 13\r\n\r\n")
	c.expect("")
	s.expectToStay("no Listener")
	c.send("\x82\x81\x00\x00\x00\x00x")
	expectText(t, c.r, "\x82\x01x")
}
