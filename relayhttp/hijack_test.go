package relayhttp_test

import (
	"io"
	"net/http"
	"runtime"
	"testing"
)

// What a hijacker writes need not have the blank line that ends a response's head.
func TestWhatAHijackerWritesIsNotKept(t *testing.T) {
	const piece, pieces = 1 << 20, 32
	live := func() int64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return int64(m.HeapAlloc)
	}
	s := newSite(t, false, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		conn, _, err := http.NewResponseController(w).Hijack()
		if err != nil {
			t.Error(err)
			return
		}
		defer conn.Close()
		zeros := make([]byte, piece)
		for range pieces {
			_, _ = conn.Write(zeros) // a failure shows at the client
		}
		_, _ = conn.Read(zeros)
	}))
	c, before := s.dial(), live()
	c.send(get("/"))
	_, err := io.CopyN(io.Discard, c.Conn, piece*pieces)
	must(t, err)
	if grown := live() - before; grown > piece*pieces/2 {
		t.Errorf("the heap has grown by %d bytes", grown)
	}
}
