package relayhttp_test

import (
	"io"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/tidewater/relay/internal/testkit"
)

func TestAStreamOutlivesItsToken(t *testing.T) {
	var expired atomic.Bool
	s := newSite(t, false, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if expired.Swap(true) {
			http.Error(w, "the token has expired", http.StatusUnauthorized)
		} else {
			idle(nil, "id: 1\n\n", nil).ServeHTTP(w, r)
		}
	}))
	bug := testkit.KnownBug(t, "V36")
	c := s.dial()
	c.send(get("/"))
	expectText(t, c.response(), "id: 1\n\n")
	_ = s.TryMove(s.workers[0], s.workers[1])
	if _, err := io.ReadAll(c.r); err == nil {
		bug.Errorf("the move has closed it")
	}
}
