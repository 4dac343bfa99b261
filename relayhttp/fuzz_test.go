package relayhttp_test

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/internal/layer/layertest"
	"github.com/tidewater/relay/internal/worker"
	"github.com/tidewater/relay/relayhttp"
)

const chunked = "POST /chunked HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n"

var framingSeeds = []string{
	get("/"),
	"\r\n\n\rGET /bare HTTP/1.1\nHost: a\n\n",
	"GET /folded HTTP/1.1\r\nHost: a\r\nX: y\r\n \r\n\tz\n\r\n",
	"GET / HTTP/1.1\r\nHost: a\r\n\r\r\n\r\n",
	"GET /old HTTP/1.0\r\nConnection: keep-alive\r\nTransfer-Encoding: chunked\r\n\r\n",
	"POST /sized HTTP/1.1\r\nHost: a\r\nContent-Length: 4\r\n\r\n\r\n\r\n\r\n",
	"POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 1\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n",
	"POST / HTTP/1.1\r\nHost: a\r\nExpect: 100-continue\r\nTransfer-Encoding: chunked\r\n\r\n0\r\nbad\r\n" + get("/hidden"),
	"OPTIONS * HTTP/1.1\r\nHost: a\r\nContent-Length: 1\r\n\r\nx",
	"PRI / HTTP/1.1\r\nHost: a\r\n\r\n",
	"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n",
	"x\n\n",
	chunked + "3;x=y\r\n0\r\n\r\n2 \r\nde\r\n0\r\nSum: 5\r\n\r\n",
	chunked + "1\nx\r\n0\n\r\n",
	chunked + "1\r\nx\n0\r\n\r\n",
	chunked + "zz\r\n" + get("/hidden"),
	chunked + "7fffffffffffffff\r\n",
	chunked + "0\r\n\n",
	chunked + "0\r\nX: y\n\n",
	chunked + "0\r\nX: y\n\r\n",
	chunked + "0\r\nX: y\r\n\n",
	chunked + "0\r\nX: y\nZ: z\r\n\r\n",
	chunked + "0\r\n\r\r\n\r\n",
	chunked + "0\r\nbad\r\n" + get("/hidden"),
	chunked + "0\r\nX: " + strings.Repeat("y", 5000) + "\r\n" + get("/hidden"),
}

// Whatever a client sends, and wherever moves fall, each request is served as net/http would
// serve it alone, while the connection stays. Nothing is served behind one that net/http cannot read.
func FuzzFramingAgreesWithNetHTTP(f *testing.F) {
	for i, seed := range framingSeeds {
		for manner := range uint8(manners) {
			f.Add([]byte(seed+get("/next")+get("/last")), uint8(i*int(manner)), manner)
		}
	}
	f.Fuzz(func(t *testing.T, input []byte, moveEvery, manner uint8) {
		want := servedOneByOne(input, manner%manners)
		if got := servedThroughMoves(t, input, int(moveEvery), manner%manners); !slices.Equal(got, want) {
			t.Fatalf("relayhttp served %q, and net/http %q", got, want)
		}
	})
}

// What a handler does with a body decides when net/http reads it, and whether it then keeps the connection.
const (
	readsBody = iota
	ignoresBody
	answersFirst
	manners
)

type recorder struct {
	manner uint8
	mu     sync.Mutex
	served []string
}

func (h *recorder) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	seen := fmt.Sprint(r.Method, " ", r.RequestURI, " ", r.Host, r.Header, relayhttp.Resumed(r))
	if control := http.NewResponseController(w); h.manner == answersFirst {
		_, _ = control.EnableFullDuplex(), control.Flush()
	}
	if h.manner != ignoresBody {
		if body, err := io.ReadAll(r.Body); err == nil {
			seen += fmt.Sprint(string(body), r.Trailer)
		} else {
			seen += " with a broken body"
		}
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.served = append(h.served, seen)
}

var quiet = log.New(io.Discard, "", 0)

// servedOneByOne has net/http's parser cut input into requests, and gives each to a plain server of its own.
func servedOneByOne(input []byte, manner uint8) (served []string) {
	for more := true; more; {
		input = bytes.TrimLeft(input, "\r\n")
		size, sound := requestSize(input)
		h, ln, closed, kept := &recorder{manner: manner}, layertest.NewListener(), make(chan struct{}), false
		server := &http.Server{Handler: h, ErrorLog: quiet, ConnState: func(_ net.Conn, state http.ConnState) {
			if kept = kept || state == http.StateIdle; state == http.StateClosed {
				close(closed)
			}
		}}
		client := ln.Dial()
		_, _ = client.Write(input[:size])
		_ = client.CloseWrite()
		go func() { _ = server.Serve(ln) }()
		<-closed
		_ = ln.Close()
		served = append(served, h.served[:min(1, len(h.served))]...)
		more, input = kept && sound, input[size:]
	}
	return served
}

// requestSize returns the length of the first request, and whether it can be read without what follows.
func requestSize(input []byte) (size int, sound bool) {
	read := func(p []byte) (size int, ok bool) {
		source := bytes.NewReader(p)
		buffered := bufio.NewReader(source)
		r, err := http.ReadRequest(buffered)
		if err == nil {
			_, err = io.Copy(io.Discard, r.Body)
		}
		return len(p) - source.Len() - buffered.Buffered(), err == nil
	}
	size, ok := read(input)
	if !ok {
		return len(input), false
	}
	_, sound = read(input[:size])
	return size, sound
}

// A watchedConn reports a pin, and counts Stays.
type watchedConn struct {
	relay.Conn
	ln *watchedListener
}

type watchedListener struct {
	*layertest.Listener
	t      *testing.T
	stays  atomic.Int32
	ending sync.WaitGroup // each connection that has come, or will come, out of Accept
}

func (l *watchedListener) AcceptConn() (relay.Conn, error) {
	c, err := l.Listener.AcceptConn()
	return watchedConn{c, l}, err
}

func (c watchedConn) Pin(reason string) {
	if reason != worker.PinExpectFarewell { // which pins nothing
		c.ln.t.Errorf("it was pinned: %s", reason)
	}
}

func (c watchedConn) Stay() func() {
	c.ln.stays.Add(1)
	release := c.Conn.Stay()
	return sync.OnceFunc(func() { c.ln.stays.Add(-1); release() })
}

func (c watchedConn) Handoff(state []byte) error {
	c.ln.ending.Add(1)
	return c.Conn.Handoff(state)
}

func servedThroughMoves(t *testing.T, input []byte, moveEvery int, manner uint8) []string {
	h, ln := &recorder{manner: manner}, &watchedListener{Listener: layertest.NewListener(), t: t}
	defer ln.Close()
	server := &http.Server{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if h.ServeHTTP(w, r); ln.stays.Load() == 0 {
				t.Errorf("the connection could have moved in the middle of %s", r.RequestURI)
			}
		}),
		ErrorLog: quiet,
		ConnState: func(_ net.Conn, state http.ConnState) {
			if state == http.StateClosed {
				ln.ending.Done()
			}
		},
	}
	ln.ending.Add(1)
	client := ln.Dial()
	client.MoveAt(func(offset int) bool { return moveEvery > 0 && offset%moveEvery == 0 })
	_, _ = client.Write(input)
	_ = client.CloseWrite()
	go func() { _ = relayhttp.Serve(server, ln) }()
	ln.ending.Wait()
	return h.served
}
