package relayhttp_test

import (
	"context"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/relayhttp"
)

// variety is a server with most kinds of response. Under net/http, Resumable does nothing.
func variety() *http.Server {
	mux := http.NewServeMux()
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		body, err := io.ReadAll(r.Body)
		fmt.Fprintln(w, r.Method, r.RequestURI, r.Proto, r.Host, r.Header, r.Trailer, r.Close, string(body), err != nil)
	})
	for path, answer := range map[string]func(http.ResponseWriter){
		"unread": func(w http.ResponseWriter) { w.WriteHeader(http.StatusForbidden) },
		"empty":  func(http.ResponseWriter) {},
		"none":   func(w http.ResponseWriter) { w.WriteHeader(http.StatusNoContent) },
		"short":  func(w http.ResponseWriter) { fmt.Fprint(w, "id: 1\n\nda") },
		"long":   func(w http.ResponseWriter) { fmt.Fprint(w, strings.Repeat("data: x\n", 2000)) },
		"hints": func(w http.ResponseWriter) {
			w.WriteHeader(http.StatusEarlyHints)
			fmt.Fprint(w, "data: x\n\n")
		},
		"trailer": func(w http.ResponseWriter) {
			w.Header().Set("Trailer", "Score")
			fmt.Fprint(w, "data: x\n\nda")
			w.(http.Flusher).Flush()
			w.Header().Set("Score", "2-1")
		},
		"panic": func(w http.ResponseWriter) {
			fmt.Fprint(w, "data: x\n\nda")
			w.(http.Flusher).Flush()
			panic(http.ErrAbortHandler)
		},
		"hijack": func(w http.ResponseWriter) {
			if c, _, err := w.(http.Hijacker).Hijack(); err == nil {
				fmt.Fprint(c, "HTTP/1.1 200 OK\r\n\r\nraw")
				c.Close()
			}
		},
	} {
		h := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Type", "text/event-stream")
			answer(w)
		})
		mux.Handle("/"+path, h)
		mux.Handle("/stream/"+path, relayhttp.Resumable(h))
	}
	return &http.Server{Handler: mux, ErrorLog: log.New(io.Discard, "", 0)}
}

// Each of the dialogues ends its connection, with all of its input read.
func dialogues() map[string]string {
	const last, post = "GET / HTTP/1.1\r\nHost: a\r\nConnection: close\r\n\r\n", "POST / HTTP/1.1\r\nHost: a\r\n"
	all := map[string]string{
		"a body":          post + "Content-Length: 2\r\n\r\nab\r\n" + last,
		"an unread body":  "POST /unread HTTP/1.1\r\nHost: a\r\nContent-Length: 2\r\n\r\nab" + last,
		"chunks":          post + "Transfer-Encoding: chunked\r\nTrailer: X\r\n\r\n1;y\r\na\r\n0\r\nX: z\r\n\r\n" + last,
		"a bad chunk":     post + "Transfer-Encoding: chunked\r\n\r\nzz\r\n",
		"continue":        post + "Expect: 100-continue\r\nContent-Length: 1\r\n\r\na" + last,
		"never continued": "POST /unread HTTP/1.1\r\nHost: a\r\nExpect: 100-continue\r\nContent-Length: 0\r\n\r\n" + last,
		"another Expect":  post + "Expect: more\r\n\r\n",
		"two lengths":     post + "Content-Length: 1\r\nContent-Length: 2\r\n\r\n",
		"another coding":  post + "Transfer-Encoding: gzip\r\n\r\n",
		"no host":         "GET / HTTP/1.1\r\n\r\n",
		"HEAD":            "HEAD /long HTTP/1.1\r\nHost: a\r\n\r\n" + last,
		"OPTIONS":         "OPTIONS * HTTP/1.1\r\nHost: a\r\n\r\n" + last,
		"CONNECT":         "CONNECT a:1 HTTP/1.1\r\nHost: a:1\r\n\r\n" + last,
		"an odd head":     "GET http://b/?q HTTP/1.1\nHost: a\nPragma: no-cache\nX: 1\n 2\nx: 3\n\n" + last,
		"HTTP/1.0":        "GET / HTTP/1.0\r\nConnection: keep-alive\r\n\r\nGET / HTTP/1.0\r\n\r\n",
		"HTTP/3.0":        "GET / HTTP/3.0\r\nHost: a\r\n\r\n",
	}
	for _, prefix := range []string{"/", "/stream/"} {
		for _, path := range []string{"unread", "empty", "none", "short", "long", "hints", "trailer"} {
			all[prefix+path] = get(prefix+path) + "GET " + prefix + path + " HTTP/1.0\r\n\r\n"
		}
		all[prefix+"panic"], all[prefix+"hijack"] = get(prefix+"panic"), get(prefix+"hijack")
	}
	return all
}

// incidental matches a date, and what lies between two chunks.
var incidental = regexp.MustCompile(`Date: [^\r]*|\r\n[1-9a-f][0-9a-f]*\r\n`)

func transcript(t *testing.T, c net.Conn) string {
	t.Helper()
	defer c.Close()
	must(t, c.SetDeadline(time.Now().Add(time.Minute)))
	all, err := io.ReadAll(c)
	must(t, err)
	return incidental.ReplaceAllString(string(all), "")
}

func TestAClientGetsWhatNetHTTPWouldGiveIt(t *testing.T) {
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	plain := variety()
	go func() { _ = plain.Serve(ln) }()
	defer plain.Close()
	for name, input := range dialogues() {
		t.Run(name, func(t *testing.T) {
			c, err := net.Dial("tcp", ln.Addr().String())
			must(t, err)
			fmt.Fprint(c, input)
			want := transcript(t, c)
			for _, moveAt := range []int{0, 9} {
				s := newSiteWith(t, false, relay.ListenConfig{}, nil, variety())
				c := s.dial()
				if c.send(input[:moveAt]); moveAt > 0 {
					s.move()
				}
				c.send(input[moveAt:])
				if got := transcript(t, c); got != want {
					t.Errorf("with a move at %d, got\n%.600q, want\n%.600q", moveAt, got, want)
				}
			}
		})
	}
}

func TestAHookCanReachTheSocket(t *testing.T) {
	eachStack(t, func(t *testing.T, secure bool) {
		reached := make(chan error, 1)
		newSiteWith(t, secure, relay.ListenConfig{}, nil, &http.Server{ConnContext: func(ctx context.Context, c net.Conn) context.Context {
			raw, err := c.(syscall.Conn).SyscallConn()
			if err == nil {
				err = raw.Control(func(uintptr) {})
			}
			reached <- err
			return ctx
		}}).dial()
		must(t, <-reached)
	})
}
