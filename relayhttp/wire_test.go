package relayhttp_test

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/tidewater/relay/relayhttp"
)

// A lazy is middleware's writer that ignores Flush.
type lazy struct {
	http.ResponseWriter
	body io.Writer
}

func (l lazy) Write(p []byte) (int, error) { return l.body.Write(p) }
func (lazy) Flush()                        {}

// A bytewise sends each byte as a chunk.
type bytewise struct{ w http.ResponseWriter }

func (b bytewise) Write(p []byte) (int, error) {
	for i := range p {
		if _, err := b.w.Write(p[i : i+1]); err != nil {
			return i, err
		}
		b.w.(http.Flusher).Flush()
	}
	return len(p), nil
}

func numberedEvent(n int) string { return fmt.Sprintf("id: %d\ndata: %d\n\n", n, n) }

// thousand writes so many events on each host, and then waits.
var thousand = relayhttp.Resumable(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", "text/event-stream")
	var last int
	_, _ = fmt.Sscan(r.Header.Get("Last-Event-ID"), &last)
	for n := range 1000 {
		fmt.Fprint(w, numberedEvent(last+1+n))
		w.(http.Flusher).Flush()
	}
	<-r.Context().Done()
}))

func TestAStreamHasNoHoleWhateverMiddlewareHoldsBack(t *testing.T) {
	for name, buffer := range map[string]func(http.ResponseWriter) io.Writer{
		"in net/http": func(w http.ResponseWriter) io.Writer { return w },
		"by itself":   func(w http.ResponseWriter) io.Writer { return bufio.NewWriterSize(w, 777) },
		"nothing":     func(w http.ResponseWriter) io.Writer { return bytewise{w} },
	} {
		for _, version := range []string{"1.1", "1.0"} {
			t.Run(name+" "+version, func(t *testing.T) {
				eachStack(t, func(t *testing.T, secure bool) {
					s := newSite(t, secure, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
						w.Header().Set("Content-Type", "text/event-stream")
						w = lazy{w, buffer(w)}
						fmt.Fprint(w, "data: hello\n\n")
						thousand.ServeHTTP(w, r)
					}))
					c := s.dial()
					c.send("GET / HTTP/" + version + "\r\nHost: a\r\n\r\n")
					body := c.response()
					expectText(t, body, "data: hello\n\n")
					for n := 1; n <= 1500; n++ {
						if expectText(t, body, numberedEvent(n)); n%300 == 0 {
							s.move()
						}
					}
				})
			})
		}
	}
}

func TestAMoveWritesNothingUnderTheHandlersOldDeadline(t *testing.T) {
	eachStack(t, func(t *testing.T, secure bool) {
		written := make(chan struct{})
		s := newSite(t, secure, relayhttp.Resumable(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if relayhttp.Resumed(r) {
				thousand.ServeHTTP(w, r)
				return
			}
			w.Header().Set("Content-Type", "text/event-stream")
			fmt.Fprint(w, numberedEvent(1))
			w.(http.Flusher).Flush()
			_ = http.NewResponseController(w).SetWriteDeadline(time.Unix(1, 0))
			fmt.Fprint(w, numberedEvent(2))
			close(written)
			<-r.Context().Done()
		})))
		c := s.dial()
		c.send(get("/"))
		<-written
		s.move()
		expectText(t, c.response(), numberedEvent(1)+numberedEvent(2)+numberedEvent(3))
	})
}

func TestAPageIsNoPartOfAStreamThatHasMoved(t *testing.T) {
	for name, page := range map[string]struct{ kind, text string }{
		"text":    {"text/plain", "data: unavailable\n\n"},
		"no type": {"", "status: maintenance\ndata: unavailable\n\n"},
		"empty":   {"text/html", ""},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, false, idle(nil, "id: 1\n\n", func(w http.ResponseWriter, _ *http.Request) {
				if page.kind != "" {
					w.Header().Set("Content-Type", page.kind)
				}
				if page.text != "" {
					w.(http.Flusher).Flush()
					fmt.Fprint(w, page.text)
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
	}
}

func TestAStreamThatSaysItIsChunkedMovesAndKeepsItsTrailer(t *testing.T) {
	s := newSite(t, false, relayhttp.Resumable(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "text/event-stream")
		w.Header().Set("Transfer-Encoding", "chunked")
		w.Header().Set("Trailer", "Score")
		if relayhttp.Resumed(r) {
			fmt.Fprint(w, "data: unfini")
			w.(http.Flusher).Flush()
			w.Header().Set("Score", "2-1")
			return
		}
		fmt.Fprint(w, "id: 1\n\n")
		w.(http.Flusher).Flush()
		<-r.Context().Done()
	})))
	c := s.dial()
	c.send(get("/"))
	response, err := http.ReadResponse(c.r, nil) //nolint:bodyclose // the connection ends with the test
	must(t, err)
	expectText(t, response.Body, "id: 1\n\n")
	s.move()
	if rest, err := io.ReadAll(response.Body); string(rest) != "data: unfini" || err != nil || response.Trailer.Get("Score") != "2-1" {
		t.Fatalf("got %q, %v, and the trailer %v", rest, err, response.Trailer)
	}
}

func TestAStreamsWriterOffersAllThatNetHTTPsDoes(t *testing.T) {
	writers := make(chan reflect.Type, 4)
	stream := relayhttp.Resumable(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		defer func() { writers <- reflect.TypeOf(w) }()
		w.Header().Set("Content-Type", "text/event-stream")
		_, _ = w.(io.StringWriter).WriteString("id: 1")
		_, _ = w.(io.ReaderFrom).ReadFrom(strings.NewReader("\n\n"))
		if w.(http.Flusher).Flush(); !relayhttp.Resumed(r) {
			<-w.(interface{ CloseNotify() <-chan bool }).CloseNotify()
		}
	}))
	s := newSite(t, false, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		writers <- reflect.TypeOf(w)
		stream.ServeHTTP(w, r)
	}))
	c := s.dial()
	c.send(get("/"))
	expectText(t, c.response(), "id: 1\n\n")
	s.move()
	plain := <-writers
	for range 3 {
		ours := <-writers
		for i := range plain.NumMethod() {
			if _, has := ours.MethodByName(plain.Method(i).Name); !has {
				t.Errorf("%v has no %s", ours, plain.Method(i).Name)
			}
		}
	}
}
