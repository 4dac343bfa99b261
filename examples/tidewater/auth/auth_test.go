package auth

import (
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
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

func TestAStormUsesFewConnections(t *testing.T) {
	var conns atomic.Int32
	server := httptest.NewUnstartedServer(NewService())
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			conns.Add(1)
		}
	}
	server.Start()
	defer server.Close()

	client := NewClient(server.Listener.Addr().String())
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
}
