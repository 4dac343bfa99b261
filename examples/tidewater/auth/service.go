// Package auth stands in for Tidewater's login service: the thing that a
// reconnect storm overloads. It lets anybody in, and counts.
package auth

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"sync"
)

// Port is where the service normally listens.
const Port = 8080

// remembered is how many recent logins, at least, are safe to repeat.
const remembered = 1 << 17

type service struct {
	mu            sync.Mutex
	logins        uint64
	recent, older map[string]string // attempt → session
}

// NewService returns the service's HTTP handler:
//
//	POST /login?user=U&attempt=A  answers a session; the same one if A is repeated
//	GET  /logins                  answers how many sessions it has made
func NewService() http.Handler {
	s := &service{recent: map[string]string{}}
	mux := http.NewServeMux()
	mux.HandleFunc("POST /login", s.serveLogin)
	mux.HandleFunc("GET /logins", s.serveCount)
	return mux
}

func (s *service) serveLogin(w http.ResponseWriter, r *http.Request) {
	query := r.URL.Query()
	if query.Get("user") == "" || query.Get("attempt") == "" {
		http.Error(w, "user and attempt are required", http.StatusBadRequest)
		return
	}
	fmt.Fprint(w, s.login(query.Get("attempt")))
}

func (s *service) login(attempt string) (session string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if session, ok := s.recent[attempt]; ok {
		return session
	}
	if session, ok := s.older[attempt]; ok {
		return session
	}
	if len(s.recent) == remembered {
		s.older, s.recent = s.recent, map[string]string{}
	}
	session = rand.Text()
	s.recent[attempt] = session
	s.logins++
	return session
}

func (s *service) serveCount(w http.ResponseWriter, _ *http.Request) {
	s.mu.Lock()
	logins := s.logins
	s.mu.Unlock()
	w.Header().Set("Content-Type", "application/json")
	fmt.Fprintln(w, logins)
}
