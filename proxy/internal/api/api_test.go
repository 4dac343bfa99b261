package api

import (
	"context"
	"net"
	"net/http"
	"testing"
)

func nobody(*http.Request) bool { return false }

func listen(t *testing.T) net.Listener {
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	return ln
}

func TestAStopAnswersTheCallsThatHaveBegun(t *testing.T) {
	ln := listen(t)
	defer Serve(ln, 1, nobody, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		atOnce, cancel := context.WithCancel(r.Context())
		cancel()
		_ = r.Context().Value(http.ServerContextKey).(*http.Server).Shutdown(atOnce) // which closes the listener
	})).Close()
	response, err := http.Get("http://" + ln.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	response.Body.Close()
}
