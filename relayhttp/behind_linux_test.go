package relayhttp_test

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater/relay"
)

// With smallBuffer, the handler that writes longPage waits for its client, until a move completes the write.
var (
	longPage    = strings.Repeat("x", 250<<10)
	smallBuffer = relay.ListenConfig{Control: func(_, _ string, c syscall.RawConn) (err error) {
		return errors.Join(c.Control(func(fd uintptr) { err = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_SNDBUF, 8<<10) }), err)
	}}
)

// With no move the handler would still be writing, and the connection would not be idle.
func TestAResponseThatAMoveCompletedDoesNotStartTheIdleTimeout(t *testing.T) {
	t.Parallel()
	eachStack(t, func(t *testing.T, secure bool) {
		t.Parallel()
		s := newSiteWith(t, secure, smallBuffer, nil, &http.Server{IdleTimeout: short, Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			_, _ = io.WriteString(w, longPage)
		})})
		c := s.dial()
		c.send(get("/"))
		first := c.response()
		s.drain()
		time.Sleep(short * 3 / 2)
		if got, err := io.ReadAll(first); string(got) != longPage || err != nil {
			t.Fatalf("got %d bytes, %v", len(got), err)
		}
		c.send(get("/"))
		c.expect(longPage)
		if _, err := c.r.ReadByte(); !errors.Is(err, io.EOF) {
			t.Errorf("once it was idle: %v", err)
		}
	})
}

func TestABacklogDoesNotLetAnUnfinishedBodyOutlastReadTimeout(t *testing.T) {
	for name, field := range map[string]string{"sent at once": "", "asked for": "Expect: 100-continue\r\n"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			uploading := make(chan struct{})
			s := newSiteWith(t, false, smallBuffer, nil, &http.Server{ReadTimeout: short, WriteTimeout: short, IdleTimeout: time.Hour, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				_ = http.NewResponseController(w).SetWriteDeadline(time.Time{}) // so WriteTimeout only lets the request begin behind the backlog
				if r.Method == http.MethodGet {
					_, _ = io.WriteString(w, longPage)
					return
				}
				close(uploading)
				_, _ = io.Copy(io.Discard, r.Body)
			})})
			c := s.dial()
			c.send(get("/"))
			c.response()
			s.drain()
			s.workers[0], s.workers[1] = s.workers[1], s.workers[0]
			c.send("POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 4\r\n" + field + "\r\n")
			<-uploading
			s.drain()
		})
	}
}

// trickle takes about 64 KiB a second, until the connection ends.
func trickle(r io.Reader) {
	for ; ; time.Sleep(time.Second / 4) {
		if _, err := io.CopyN(io.Discard, r, 16<<10); err != nil {
			return
		}
	}
}

func TestABacklogDoesNotLetASlowDownloadOutlastWriteTimeout(t *testing.T) {
	t.Parallel()
	asked := make(chan struct{})
	s := newSiteWith(t, false, smallBuffer, nil, &http.Server{WriteTimeout: short, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		asked <- struct{}{}
		if r.URL.Path == "/page" {
			_ = http.NewResponseController(w).SetWriteDeadline(time.Time{})
			_, _ = io.WriteString(w, longPage)
			return
		}
		_, _ = io.WriteString(w, "the head\n")
		_ = http.NewResponseController(w).Flush()
		_, _ = w.Write(make([]byte, 8<<20))
	})})
	c := s.dial()
	for range 10 { // far more than trickle takes while a drain waits
		c.send(get("/page"))
		<-asked
		s.drain()
		s.workers[0], s.workers[1] = s.workers[1], s.workers[0]
	}
	c.send(get("/download"))
	<-asked
	go trickle(c.r)
	s.drain()
}

func TestADownloadThatRenewsItsDeadlineIsNotChargedWithTheBacklog(t *testing.T) {
	t.Parallel()
	const piece, pieces = 16 << 10, 32
	s := newSiteWith(t, false, smallBuffer, nil, &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		for range pieces {
			_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(short * 3 / 2))
			_, _ = w.Write(make([]byte, piece))
		}
	})})
	c := s.dial()
	c.send(get("/"))
	var got strings.Builder
	body, done := io.TeeReader(c.response(), &got), make(chan struct{})
	go func() { defer close(done); trickle(body) }()
	s.drain()
	if <-done; got.Len() != piece*pieces {
		t.Errorf("got %d bytes of %d", got.Len(), piece*pieces)
	}
}
