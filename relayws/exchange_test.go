package relayws

import (
	"bufio"
	"errors"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/internal/layer"
	"github.com/tidewater/relay/internal/layer/layertest"
)

// An overdue connection says that it holds up a drain, with a clock that runs ten times as fast.
type overdue struct {
	layer.Foreign
	since time.Time
}

func (c overdue) HeldUp() time.Duration { return 10 * time.Since(c.since) }

type overdueListener struct{ relay.Listener }

func (l overdueListener) AcceptConn() (relay.Conn, error) {
	c, err := l.Listener.AcceptConn()
	return overdue{layer.Foreign{Conn: c}, time.Now()}, err
}

func TestADrainChargesAPageOnlyWithItsClientsDelay(t *testing.T) {
	t.Parallel()
	memory, ended := layertest.NewListener(), make(chan error, 2)
	ln := NewListener(overdueListener{memory}, Config{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var err error
		switch r.URL.Path {
		case "/slow":
			time.Sleep(3500 * time.Millisecond)
			_, _ = io.WriteString(w, "page")
			return
		case "/unread":
			_, err = w.Write(make([]byte, 1<<20))
		case "/unsent":
			_, err = io.ReadAll(r.Body)
		}
		ended <- err
	})})
	layertest.Serve(t, ln, func(relay.Conn) {})
	request := func(path, more string) net.Conn {
		client := memory.Dial()
		client.SetWindow(1000)
		send(t, client, []byte("POST "+path+" HTTP/1.1\r\nHost: a\r\n"+more+"\r\n"))
		return client
	}
	request("/unread", "")
	request("/unsent", "Content-Length: 1\r\n")
	response, err := http.ReadResponse(bufio.NewReader(request("/slow", "")), nil)
	must(t, err)
	defer response.Body.Close()
	expect(t, response.Body, "page")
	for range 2 {
		if err := <-ended; !errors.Is(err, net.ErrClosed) {
			t.Errorf("a client that had stopped was not closed: %v", err)
		}
	}
}
