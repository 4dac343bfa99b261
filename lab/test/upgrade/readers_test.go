package upgrade

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/tidewater/relay/server/lab/labtest"
	"github.com/tidewater/relay/server/lab/load/client"
	"github.com/tidewater/relay/server/lab/test/crowd"
)

// gatherReaders connects WebSockets to relay-proxy. Each has its backend count
// what it says, and checks that it gets every number that is published, in order.
func gatherReaders(t *testing.T, f *labtest.Fleet, n int) *crowd.Crowd {
	proxy := f.MustStatus().Proxy
	var ln net.Listener
	check(t, f.Enter("backbone", func() (err error) {
		ln, err = net.Listen("tcp", proxy.Backend)
		return err
	}))
	backend := &http.Server{Handler: http.HandlerFunc(countMessages)}
	var running sync.WaitGroup
	running.Go(func() { _ = backend.Serve(ln) })
	running.Go(func() { publishNumbers(t.Context(), f, proxy.PublishURL) })
	t.Cleanup(func() { _ = backend.Close(); running.Wait() })

	addrs := crowd.EchoAddrs(f)
	return crowd.Of(t, n, func(i int) (net.Conn, func(io.Reader, int) error) {
		conn := crowd.Dial(t, f, netip.AddrPortFrom(addrs[i%2].Addr(), 7080))
		transport := &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) { return conn, nil }}
		socket, _, err := websocket.Dial(t.Context(), "ws://proxy/", &websocket.DialOptions{HTTPClient: &http.Client{Transport: transport}}) //nolint:bodyclose // Dial owns it
		check(t, err)
		return conn, (&reader{socket: socket}).speak
	})
}

type reader struct {
	socket          *websocket.Conn
	said, published int
}

// speak returns once it has had an answer and a publication.
func (r *reader) speak(io.Reader, int) error {
	ctx, cancel := context.WithTimeout(context.Background(), client.CallerPatience)
	defer cancel()
	if err := r.socket.Write(ctx, websocket.MessageText, []byte("one more")); err != nil {
		return err
	}
	r.said++
	for answered, before := false, r.published; !answered || r.published == before; {
		_, message, err := r.socket.Read(ctx)
		if err != nil {
			return err
		}
		if number, err := strconv.Atoi(string(message)); err == nil && (r.published == 0 || number == r.published+1) {
			r.published = number
		} else if answered = !answered && string(message) == fmt.Sprint("count ", r.said); !answered {
			return fmt.Errorf("got %q after publication %d and message %d", message, r.published, r.said)
		}
	}
	return nil
}

// countMessages keeps the count in the connection's metadata, which has to move with it.
func countMessages(w http.ResponseWriter, r *http.Request) {
	events, _ := io.ReadAll(r.Body)
	count, _ := strconv.Atoi(r.Header.Get("Meta-Count"))
	text := func(s string) string { return fmt.Sprintf("TEXT %x\r\n%s\r\n", len(s), s) }
	answer := ""
	if strings.HasPrefix(string(events), "OPEN") {
		w.Header().Set("Sec-WebSocket-Extensions", "grip")
		answer = "OPEN\r\n" + text(`c:{"type":"subscribe","channel":"numbers"}`)
	}
	for range strings.Count(string(events), "TEXT") {
		count++
		answer += text(fmt.Sprint("m:count ", count))
	}
	w.Header().Set("Set-Meta-Count", strconv.Itoa(count))
	w.Header().Set("Content-Type", "application/websocket-events")
	_, _ = io.WriteString(w, answer)
}

// publishNumbers repeats each, under one ID, until it is confirmed.
func publishNumbers(ctx context.Context, f *labtest.Fleet, url string) {
	publisher := http.Client{Timeout: time.Minute, Transport: &http.Transport{
		DialContext: func(ctx context.Context, _, addr string) (net.Conn, error) { return f.DialFrom(ctx, "backbone", addr) },
	}}
	defer publisher.CloseIdleConnections()
	for number, pace := 1, time.Tick(50*time.Millisecond); ctx.Err() == nil; <-pace {
		item := fmt.Sprintf(`{"items":[{"channel":"numbers","id":"%d","formats":{"ws-message":{"content":"%[1]d"}}}]}`, number)
		response, err := publisher.Post(url+"/publish/", "application/json", strings.NewReader(item))
		if err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK {
			number++
		}
	}
}
