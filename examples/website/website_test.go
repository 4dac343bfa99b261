package website_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/tidewater/relay/examples/website"
)

func TestANameThatCouldNotTravelIsRefused(t *testing.T) {
	handler := website.RequireLogin(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	for name, want := range map[string]int{"ada": http.StatusOK, strings.Repeat("x", 1<<20): http.StatusBadRequest} {
		r, w := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/ws", nil), httptest.NewRecorder()
		r.Header.Set("Cookie", "user="+name)
		if handler.ServeHTTP(w, r); w.Code != want {
			t.Errorf("a name of %d bytes got %d, want %d", len(name), w.Code, want)
		}
	}
}
