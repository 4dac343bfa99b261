package api

import (
	"bufio"
	"errors"
	"io"
	"net"
	"net/http"
	"testing"
	"time"
)

func nobody(*http.Request) bool { return false }

func listen(t *testing.T) net.Listener {
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	return ln
}

type testCaller struct {
	*testing.T
	conn net.Conn
	in   *bufio.Reader
}

func dial(t *testing.T, ln net.Listener) testCaller {
	conn, err := net.Dial("tcp", ln.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(time.Minute))
	return testCaller{t, conn, bufio.NewReader(conn)}
}

func (c testCaller) say(text string) { _, _ = io.WriteString(c.conn, text) }

// answered reports whether that was the connection's last answer.
func (c testCaller) answered(name string) (last bool) {
	response, err := http.ReadResponse(c.in, nil)
	if err != nil {
		c.Fatalf("%s: %v", name, err)
	}
	response.Body.Close()
	return response.Close
}

func TestAStopAnswersEveryCallThatReachesIt(t *testing.T) {
	const start, end = "GET / HTTP/1.1\r\n", "Host: a\r\n\r\n"
	ln, inside, release := listen(t), make(chan struct{}), make(chan struct{})
	server := Serve(ln, 8, nobody, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/slow" {
			close(inside)
			<-release
		}
	}))
	fresh, begun, slow, silent, busy := dial(t, ln), dial(t, ln), dial(t, ln), dial(t, ln), dial(t, ln)
	begun.say(start)
	slow.say("GET /slow HTTP/1.1\r\n" + end)
	<-inside
	for _, c := range []testCaller{silent, busy} { // so all have been accepted
		c.say(start + end)
		c.answered("before the stop")
	}
	stopped := make(chan struct{})
	go func() { server.Stop(); close(stopped) }()
	<-server.ended
	busy.say(start + end)
	fresh.say(start + end)
	if !busy.answered("a busy connection") || !fresh.answered("a new connection") {
		t.Error("a caller was not told to use another connection")
	}
	if _, err := silent.in.ReadByte(); !errors.Is(err, io.EOF) {
		t.Errorf("a silent connection got %v", err)
	}
	begun.say(end)
	begun.answered("a request that had begun to arrive")
	close(release)
	slow.answered("a call in progress")
	<-stopped
}
