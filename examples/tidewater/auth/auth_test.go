package auth

import (
	"bufio"
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestARepeatedAttemptIsOneLogin(t *testing.T) {
	s := &service{recent: map[string]string{}}
	first := s.login("first")
	for n := range remembered {
		s.login(strconv.Itoa(n))
	}
	if again := s.login("first"); again != first || s.logins != remembered+1 {
		t.Errorf("sessions %q and %q, after %d logins", first, again, s.logins)
	}
}

// The clock is fake, since net/http replaces a connection whose writer is held up for 50 ms.
func TestAStormUsesFewConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var conns atomic.Int32
		service, client := NewService(), NewClient("auth.test")
		defer client.http.CloseIdleConnections()
		client.http.Transport.(*http.Transport).DialContext = func(context.Context, string, string) (net.Conn, error) {
			conns.Add(1)
			near, far := net.Pipe()
			go serveSlowly(far, service)
			return near, nil
		}
		var logins sync.WaitGroup
		for n := range 200 {
			logins.Go(func() {
				if session, err := client.Login(t.Context(), "ann", strconv.Itoa(n)); session == "" {
					t.Errorf("no session: %v", err)
				}
			})
		}
		if logins.Wait(); conns.Load() > MaxCalls {
			t.Errorf("%d connections", conns.Load())
		}
	})
}

// serveSlowly makes calls overlap.
func serveSlowly(c net.Conn, service http.Handler) {
	in := bufio.NewReader(c)
	for req, err := http.ReadRequest(in); err == nil; req, err = http.ReadRequest(in) {
		time.Sleep(time.Millisecond)
		answer := httptest.NewRecorder()
		service.ServeHTTP(answer, req)
		resp := answer.Result()
		resp.ContentLength = int64(answer.Body.Len())
		_ = resp.Write(c) // the caller checks the outcome
	}
}
