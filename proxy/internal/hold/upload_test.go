package hold_test

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"testing"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/proxy/internal/hold"
)

// The proxy lets an upload pause for five minutes, and a drain waits for 35 s.
func TestAnUploadThatPausesHoldsUpNoDrain(t *testing.T) {
	bug := testkit.KnownBug(t, "S10a")
	w := newWorld(t, hold.Config{})
	begun := make(chan struct{})
	w.first.Store(new(func(out http.ResponseWriter, r *http.Request) bool {
		close(begun)
		body, _ := io.ReadAll(r.Body)
		_, _ = out.Write(body)
		return true
	}))
	const half = 64 << 10 // more than is buffered on the way
	conn := w.fleet.Dial(w.here)
	fmt.Fprintf(conn, "POST / HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n%s", 2*half, make([]byte, half))
	<-begun
	if err := w.fleet.TryMove(w.here, w.there); err != nil {
		bug.Errorf("it did not move: %v", err)
	}
	_, err := conn.Write(make([]byte, half))
	w.check(err)
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	w.check(err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	w.check(err)
	w.equal(len(body), 2*half)
}
