package api

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/tidewater/relay/internal/testkit"
)

func TestAPauseIsNotACallersTime(t *testing.T) {
	if !testkit.Alone(t) {
		return
	}
	const limit = 10 * time.Second
	ln, steps := listen(t), make(chan error, 2)
	defer Serve(ln, 1, nobody, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		steps <- http.NewResponseController(w).SetReadDeadline(time.Now().Add(limit))
		_, err := io.ReadAll(r.Body)
		steps <- err
	})).Close()
	conn, err := net.Dial("tcp", ln.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	fmt.Fprint(conn, "POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 1\r\n\r\n")
	if err := <-steps; err != nil {
		t.Fatal(err)
	}
	testkit.Pause(t, limit+time.Second)
	fmt.Fprint(conn, "x")
	if err := <-steps; err != nil {
		t.Error(err)
	}
}
