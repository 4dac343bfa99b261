package relayhttp_test

import (
	"compress/gzip"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/internal/layer"
	"github.com/tidewater/relay/internal/layer/layertest"
	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/relayhttp"
	"github.com/tidewater/relay/relayws"
)

var badTrailers = map[string]string{"LF LF": "X: y\n\n", "LF CRLF": "X: y\n\r\n", "CRLF LF": "X: y\r\n\n", "LF": "\n"}

func TestNothingIsServedBehindATrailerThatNetHTTPWouldReadPast(t *testing.T) {
	for name, trailer := range badTrailers {
		t.Run(name, func(t *testing.T) {
			var served atomic.Int32
			s := newSite(t, false, describe(&served))
			c := s.dial()
			c.send(chunked + "0\r\n" + trailer + get("/next"))
			if got, _ := io.ReadAll(io.LimitReader(c.response(), 100)); !strings.HasPrefix(string(got), "/chunked") {
				t.Fatalf("got %q", got)
			}
			if _, err := c.r.Peek(1); !errors.Is(err, io.EOF) || served.Load() != 1 {
				t.Errorf("%d requests were served, and then came %v", served.Load(), err)
			}
		})
	}
}

func TestOnlyOneWholeRequestCanBeResumed(t *testing.T) {
	ln := layertest.NewListener()
	defer ln.Close()
	go func() { _ = relayhttp.Serve(&http.Server{Handler: http.NotFoundHandler()}, ln) }()
	c := ln.Dial()
	fmt.Fprint(c, get("/"))
	expectText(t, c, "HTTP/1.1 404") // so CheckState has been called
	for head, good := range map[string]bool{get("/"): true, "": false, "GET /private": false, get("/") + "GET": false, chunked: false} {
		var e layer.Encoder
		e.Bytes([]byte(head))
		e.Bytes([]byte("1"))
		if err := ln.Check(layer.Format{Name: "relayhttp", Version: 1}.Wrap(e, nil)); good != (err == nil) {
			t.Errorf("a stream with the head %q: %v", head, err)
		}
	}
}

func TestResumedIsTrueOfOneRequestAlone(t *testing.T) {
	first := make(chan *http.Request, 1)
	mux := http.NewServeMux()
	stream := idle(nil, "id: 1\n\n", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/event-stream")
		fmt.Fprint(w, relayhttp.Resumed(<-first))
	})
	mux.Handle("/events", stream)
	mux.HandleFunc("/first", func(_ http.ResponseWriter, r *http.Request) { first <- r })
	mux.HandleFunc("/last", func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, relayhttp.Resumed(r)) })
	s := newSite(t, false, mux)
	c := s.dial()
	c.send(get("/first") + get("/events") + get("/last"))
	c.expect("")
	body := c.response()
	expectText(t, body, "id: 1\n\n")
	s.move()
	if rest, err := io.ReadAll(body); string(rest) != "false" || err != nil {
		t.Fatalf("got %q, %v", rest, err)
	}
	c.expect("false")
}

func TestAWebSocketMovesThoughItsHandlerWasMarkedResumable(t *testing.T) {
	echo := func(c *relayws.Conn) {
		if _, err := io.Copy(c, c); errors.Is(err, relay.ErrMoving) {
			_ = c.Handoff(nil)
		}
	}
	upgrader := &relayws.Upgrader{MovedIn: echo}
	s := newSiteWith(t, false, relay.ListenConfig{}, upgrader.Listener, &http.Server{
		Handler: relayhttp.Resumable(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if c, err := upgrader.Upgrade(w, r); err == nil {
				defer c.Close()
				echo(c)
			}
		})),
	})
	c := s.dial()
	c.send("GET / HTTP/1.1\r\nHost: a\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n" +
		"Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\nSec-WebSocket-Version: 13\r\n\r\n")
	c.expect("")
	s.move()
	c.send("\x82\x81\x00\x00\x00\x00x")
	expectText(t, c.r, "\x82\x01x")
}

// drain asks until the first worker has no connection left.
func (s *site) drain() {
	s.t.Helper()
	var err error
	for began := time.Now(); s.Count(s.workers[0]) > 0; time.Sleep(5 * time.Millisecond) {
		if time.Since(began) > 20*time.Second {
			s.t.Fatalf("the connection has neither moved nor ended: %v", err)
		}
		err = s.TryMove(s.workers[0], s.workers[1])
	}
}

// ticker sends an event every millisecond until a write fails, whatever becomes of its request.
var ticker = relayhttp.Resumable(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", "text/event-stream")
	var n int
	_, _ = fmt.Sscan(r.Header.Get("Last-Event-ID"), &n)
	for n++; ; n++ {
		fmt.Fprintf(w, "id: %d\n\n", n)
		if http.NewResponseController(w).Flush() != nil {
			return
		}
		time.Sleep(time.Millisecond)
	}
}))

// expectTicksThroughMoves reads a ticker's stream while it moves there and back.
func (s *site) expectTicksThroughMoves(body io.Reader) {
	s.t.Helper()
	for n := 1; n <= 200; n++ {
		if expectText(s.t, body, fmt.Sprintf("id: %d\n\n", n)); n%50 == 10 {
			s.move()
		}
	}
}

func TestAStreamMovesWhateverItsClientSendsBehindIt(t *testing.T) {
	for name, more := range map[string]string{"a byte": "G", "a blank line": "\r\n", "requests": strings.Repeat(get("/"), 1000), "a FIN": ""} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			eachStack(t, func(t *testing.T, secure bool) {
				s := newSite(t, secure, ticker)
				c := s.dial()
				if c.send(get("/") + more); more == "" {
					must(t, c.Conn.(interface{ CloseWrite() error }).CloseWrite())
				}
				s.expectTicksThroughMoves(c.response())
			})
		})
	}
}

func TestAStreamEndsIfItsClientBreaksOffATLSRecord(t *testing.T) {
	s := newSite(t, true, ticker)
	c := s.dial()
	c.send(get("/"))
	expectText(t, c.response(), "id: 1\n\n")
	beneath := c.Conn.(*tls.Conn).NetConn().(*net.TCPConn)
	fmt.Fprint(beneath, "\x17")
	must(t, beneath.CloseWrite())
	if _, err := io.Copy(io.Discard, beneath); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the stream went on, and could never have moved")
	}
}

func padded(size int) string {
	return "GET /events HTTP/1.1\r\nHost: a\r\nX: " + strings.Repeat("x", size)
}

func TestNoRequestHoldsUpADrainBeyondTheServersTimeouts(t *testing.T) {
	const long = 1 << 20
	for name, c := range map[string]struct {
		request  string
		status   int // if zero, the request is unfinished, and only then has the server a timeout
		maxState int
	}{
		"not HTTP":                {request: "hello\r\n\r\n", status: 400},
		"the method PRI":          {request: "PRI / HTTP/1.1\r\nHost: a\r\n\r\n", status: 200},
		"the preface of HTTP/2":   {request: "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", status: 400},
		"a long, unfinished head": {request: padded(long)},
		"one over a low MaxState": {request: padded(70 << 10), maxState: 64 << 10},
		"a stream's long head":    {request: padded(long) + "\r\n\r\n", status: 431},
		"a stream's long ID":      {request: "GET /events HTTP/1.1\r\nHost: a\r\nLast-Event-ID: " + strings.Repeat("x", long/2) + "\r\n\r\n", status: 431},
		"a stream with a body":    {request: "GET /events HTTP/1.1\r\nHost: a\r\nContent-Length: 1\r\n\r\nx", status: 400},
		"a stream by HEAD":        {request: "HEAD /events HTTP/1.1\r\nHost: a\r\n\r\n", status: 200},
		"a body that never comes": {request: "POST / HTTP/1.1\r\nHost: a\r\nExpect: 100-continue\r\nContent-Length: 1\r\n\r\n"},
		"a trailer with no end":   {request: chunked + "0\r\nX: y\r\n"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			mux := http.NewServeMux()
			mux.Handle("GET /events", idle(nil, ": hello\n\nid: 1\n\n", func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }))
			mux.Handle("/", describe(new(atomic.Int32)))
			server := &http.Server{Handler: mux}
			if c.status == 0 {
				server.ReadTimeout = 2 * time.Second
			}
			s := newSiteWith(t, true, relay.ListenConfig{MaxState: c.maxState}, nil, server)
			client := s.dial()
			if c.status == 0 {
				_, _ = io.WriteString(client, c.request) // on a busy machine, the timeout may come first
				time.Sleep(300 * time.Millisecond)       // usually enough for it to be read
			} else {
				client.send(c.request)
				expectText(t, client.r, fmt.Sprint("HTTP/1.1 ", c.status))
			}
			s.drain()
		})
	}
}

// The pause is longer than a handshake may take in a drain.
func TestADrainClosesNoRequestThatPauses(t *testing.T) {
	t.Parallel()
	more := make(chan struct{})
	mux := http.NewServeMux()
	begun := make(chan struct{})
	mux.HandleFunc("POST /upload", func(w http.ResponseWriter, r *http.Request) {
		close(begun)
		_, _ = io.Copy(w, r.Body)
	})
	mux.HandleFunc("GET /events", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "page") })
	mux.Handle("POST /events", relayhttp.Resumable(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/event-stream")
		w.(http.Flusher).Flush()
		<-more
		fmt.Fprint(w, "data: last\n\n")
	})))
	s := newSite(t, false, mux)
	upload, head, stream := s.dial(), s.dial(), s.dial()
	upload.send("POST /upload HTTP/1.1\r\nHost: a\r\nContent-Length: 2\r\n\r\na")
	head.send(padded(900 << 10))
	stream.send("POST /events HTTP/1.1\r\nHost: a\r\n\r\n")
	events := stream.response()
	<-begun
	for began := time.Now(); time.Since(began) < 18*time.Second; time.Sleep(300 * time.Millisecond) {
		_ = s.TryMove(s.workers[0], s.workers[1])
	}
	upload.send("b")
	head.send("\r\n\r\n")
	close(more)
	upload.expect("ab")
	head.expect("page")
	expectText(t, events, "data: last\n\n")
	s.drain()
}

func TestOnlyAStreamIsRefusedToAGETWithABody(t *testing.T) {
	s := newSite(t, false, relayhttp.Resumable(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/events" {
			ticker.ServeHTTP(w, r)
		} else {
			_, _ = io.Copy(w, r.Body)
		}
	})))
	c := s.dial()
	c.send("GET /events HTTP/1.1\r\nHost: a\r\nContent-Length: 1\r\n\r\nx" + "GET / HTTP/1.1\r\nHost: a\r\nContent-Length: 1\r\n\r\ny")
	c.expect("")
	c.expect("y")
}

func TestABrowsersStreamMovesThoughMiddlewareWouldCompressIt(t *testing.T) {
	s := newSite(t, false, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.Contains(r.Header.Get("Accept-Encoding"), "gzip") {
			w.Header().Set("Content-Encoding", "gzip")
			w = compressor{w, gzip.NewWriter(w)}
		}
		ticker.ServeHTTP(w, r)
	}))
	c := s.dial()
	c.send("GET / HTTP/1.1\r\nHost: a\r\nAccept: text/event-stream\r\nAccept-Encoding: gzip, br\r\n\r\n")
	s.expectTicksThroughMoves(c.response())
}

// A lateCompressor decides when it sees the head, and leaves alone a response that names a coding.
type lateCompressor struct {
	http.ResponseWriter
	accepted string
}

func (c *lateCompressor) WriteHeader(status int) {
	if w := c.ResponseWriter; c.accepted == "gzip" && w.Header().Get("Content-Encoding") == "" {
		w.Header().Set("Content-Encoding", "gzip")
		c.ResponseWriter = compressor{w, gzip.NewWriter(w)}
	}
	c.ResponseWriter.WriteHeader(status)
}

func (c *lateCompressor) Unwrap() http.ResponseWriter { return c.ResponseWriter }

func TestAnyClientsStreamMovesBehindMiddlewareThatDecidesLate(t *testing.T) {
	for name, padding := range map[string]int{"a short head": 0, "a long head": 5000} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, false, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				w.Header().Set("Age", strings.Repeat("0", padding))
				ticker.ServeHTTP(&lateCompressor{w, r.Header.Get("Accept-Encoding")}, r)
			}))
			c := s.dial()
			c.send("GET / HTTP/1.1\r\nHost: a\r\nAccept-Encoding: gzip\r\n\r\n")
			response, err := http.ReadResponse(c.r, nil) //nolint:bodyclose // the connection ends with the test
			if must(t, err); padding == 0 && response.Header["Content-Encoding"] != nil {
				t.Fatalf("the coding is %q", response.Header["Content-Encoding"])
			}
			s.expectTicksThroughMoves(response.Body)
		})
	}
}

// Where middleware compresses streams, any client can ask for one.
func TestACompressedStreamHoldsUpNoDrain(t *testing.T) {
	bug := testkit.KnownBug(t, "S10b")
	s := newSite(t, false, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Encoding", "gzip")
		ticker.ServeHTTP(compressor{w, gzip.NewWriter(w)}, r)
	}))
	c := s.dial()
	c.send("GET / HTTP/1.1\r\nHost: a\r\nAccept-Encoding: gzip\r\n\r\n")
	events, err := gzip.NewReader(c.response())
	must(t, err)
	expectText(t, events, "id: 1\n\n")
	if err := s.TryMove(s.workers[0], s.workers[1]); err != nil {
		bug.Errorf("it did not move: %v", err)
	}
	expectText(t, events, "id: 2\n\n")
}

// No request is served twice, so only a GET's stream can be carried on elsewhere.
func TestAStreamThatAnswersAPOSTHoldsUpNoDrain(t *testing.T) {
	bug := testkit.KnownBug(t, "S10c")
	s := newSite(t, false, ticker)
	c := s.dial()
	c.send("POST / HTTP/1.1\r\nHost: a\r\n\r\n")
	events := c.response()
	expectText(t, events, "id: 1\n\n")
	if err := s.TryMove(s.workers[0], s.workers[1]); err != nil {
		bug.Errorf("it did not move: %v", err)
	}
	expectText(t, events, "id: 2\n\n")
}

type compressor struct {
	http.ResponseWriter
	zipped *gzip.Writer
}

func (c compressor) Write(p []byte) (int, error) { return c.zipped.Write(p) }

func (c compressor) FlushError() error {
	return errors.Join(c.zipped.Flush(), http.NewResponseController(c.ResponseWriter).Flush())
}

func TestAClientThatReadsNoAnswersMovesAndGetsThemAll(t *testing.T) {
	const requests = 100
	page := strings.Repeat("x", 200<<10)
	var served atomic.Int32
	s := newSite(t, false, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		served.Add(1)
		fmt.Fprint(w, page)
	}))
	c := s.dial()
	c.send(strings.Repeat(get("/"), requests))
	for range 4 { // each leaves more of a backlog
		for last := int32(0); last == 0 || last != served.Load(); time.Sleep(200 * time.Millisecond) {
			last = served.Load() // until the socket is full
		}
		s.drain()
		s.workers[0], s.workers[1] = s.workers[1], s.workers[0]
	}
	for range requests {
		c.expect(page)
	}
}

func TestAPinnedConnectionMovesOnceTheServerHasClosedIt(t *testing.T) {
	t.Parallel()
	s := newSite(t, false, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if c, _, err := http.NewResponseController(w).Hijack(); err == nil {
			fmt.Fprint(c, "bye")
			_ = c.Close()
		}
	}))
	c := s.dial()
	c.send(get("/"))
	expectText(t, c.r, "bye")
	s.drain()
}

func TestUnencryptedHTTP2WorksAndIsNamed(t *testing.T) {
	protocols := new(http.Protocols)
	protocols.SetUnencryptedHTTP2(true)
	s := newSiteWith(t, false, relay.ListenConfig{}, nil, &http.Server{Handler: describe(new(atomic.Int32)), Protocols: protocols})
	transport := &http.Transport{Protocols: protocols, DialContext: func(context.Context, string, string) (net.Conn, error) { return s.Dial(s.workers[0]), nil }}
	defer transport.CloseIdleConnections()
	response, err := (&http.Client{Transport: transport}).Get("http://scores.test/two")
	must(t, err)
	defer response.Body.Close()
	expectText(t, response.Body, "/two")
	s.expectToStay("it uses HTTP/2")
}

// The next worker shows its middleware the request as it was saved, and closes the stream if that compresses.
func TestAStreamIsSavedAsOneThatTakesNoCompression(t *testing.T) {
	s := newSite(t, false, ticker)
	c := s.dial()
	c.send("GET / HTTP/1.1\r\nHost: a\r\naccept-encoding: gzip,\r\n br\r\nAccept: */*\r\nAccept-Encoding:zstd\n\r\n")
	expectText(t, c.response(), "id: 1\n\n")
	next := s.Listen()
	next.CheckState(func(state []byte) error {
		_, _, err := layer.Format{Name: "relayhttp", Version: 1}.Unwrap(state)
		return err
	})
	s.Move(s.workers[0], next)
	moved, err := next.AcceptConn()
	must(t, err)
	defer moved.Close()
	if want := "GET / HTTP/1.1\r\nAccept-Encoding: identity\r\nHost: a\r\nAccept: */*\r\n\r\n"; !strings.Contains(string(moved.State()), want) {
		t.Fatalf("the state is %q", moved.State())
	}
}
