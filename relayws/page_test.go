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
	"github.com/tidewater/relay/internal/layer/layertest"
)

func TestAPageLastsWhileItsClientReads(t *testing.T) {
	t.Parallel()
	const timeout = 10 * time.Second
	memory, ended := layertest.NewListener(), make(chan error, 1)
	ln := NewListener(memory, Config{HandshakeTimeout: timeout, Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		var err error
		for err == nil {
			_, err = w.Write(make([]byte, 1<<20))
		}
		ended <- err
	})})
	layertest.Serve(t, ln, func(relay.Conn) {})
	client := memory.Dial()
	client.SetWindow(1000)
	send(t, client, []byte("GET / HTTP/1.1\r\nHost: a\r\n\r\n"))
	response, err := http.ReadResponse(bufio.NewReader(client), nil)
	must(t, err)
	defer response.Body.Close()
	for began := time.Now(); time.Since(began) < timeout*3/2; time.Sleep(50 * time.Millisecond) {
		client.SetWindow(80 << 10)
		_, err := io.CopyN(io.Discard, response.Body, 64<<10)
		must(t, err)
	}
	if err := <-ended; !errors.Is(err, net.ErrClosed) {
		t.Errorf("a client that had stopped was not closed: %v", err)
	}
}
