package grip

import (
	"bufio"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/gobwas/ws"

	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/labtest"
	"github.com/tidewater/relay/server/lab/pushpin"
)

const (
	patience = 30 * time.Second
	// retry is the time between tries of something that Pushpin does not announce.
	retry = 50 * time.Millisecond
)

// A site is one of the proxies. Both have the same backend.
type site struct {
	name, address, publishURL string
	dial                      func(context.Context, string) (net.Conn, error)
	publisher                 *http.Client
	routes                    *sync.Map // of the backend: an http.HandlerFunc for each path
	tries                     int       // of a case. Pushpin drops about one request in a thousand, unanswered
}

func startSites(t *testing.T) (relay, theirs site) {
	fleet := labtest.Start(t, lab.Options{Gateways: 1, Fronts: 1, Workers: 1, EchoOnly: true, Proxy: true})
	status, routes := fleet.MustStatus(), new(sync.Map)
	var ln net.Listener
	check(t, fleet.Enter("backbone", func() (err error) {
		ln, err = net.Listen("tcp", status.Proxy.Backend)
		return err
	}))
	backend := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if route, ok := routes.Load(r.URL.Path); ok {
			route.(http.HandlerFunc)(w, r)
		}
	})}
	go func() { _ = backend.Serve(ln) }()
	t.Cleanup(func() { _ = backend.Close() })
	server, err := pushpin.Start(pushpin.Config{
		Command: func(argv ...string) *exec.Cmd { return fleet.Command("backbone", argv...) },
		Backend: status.Proxy.Backend, Publish: netip.MustParseAddrPort("127.0.0.1:15561"),
	})
	check(t, err)
	t.Cleanup(server.Close)

	from := func(node string) func(context.Context, string) (net.Conn, error) {
		return func(ctx context.Context, address string) (net.Conn, error) { return fleet.DialFrom(ctx, node, address) }
	}
	publisher := &http.Client{Timeout: patience, Transport: &http.Transport{
		DisableKeepAlives: true,
		DialContext:       func(ctx context.Context, _, address string) (net.Conn, error) { return from("backbone")(ctx, address) },
	}}
	relay = site{"relay-proxy", netip.AddrPortFrom(status.VIP4, 7080).String(), status.Proxy.PublishURL, from("client1"), publisher, routes, 1}
	theirs = site{"Pushpin", fmt.Sprint("127.0.0.1:", pushpin.Port), "http://127.0.0.1:15561", from("backbone"), publisher, routes, 3}
	// Only a response with an instruction goes through all of its programs.
	routes.Store("/ready", http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Header().Set("Grip-Status", "200") }))
	for deadline := time.Now().Add(patience); !theirs.answers("http://"+theirs.address+"/ready") || !theirs.answers(theirs.publishURL); time.Sleep(retry) {
		if time.Now().After(deadline) {
			t.Fatal("Pushpin has not started")
		}
	}
	return relay, theirs
}

func (s site) answers(url string) bool {
	hasty := *s.publisher
	hasty.Timeout = 2 * time.Second // it loses a request that comes while it starts
	response, err := hasty.Get(url)
	return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
}

func check(t *testing.T, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

// A trial is one case at one site. Its name is its path at the backend, and its channel.
type trial struct {
	*testing.T
	site
	name string
	seen []string
}

func (s site) try(t *testing.T, backend func(*trial, http.ResponseWriter, *http.Request)) (*trial, net.Conn) {
	tr := &trial{T: t, site: s, name: rand.Text()}
	s.routes.Store("/"+tr.name, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { backend(tr, w, r) }))
	conn, err := s.dial(t.Context(), s.address)
	check(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	check(t, conn.SetDeadline(time.Now().Add(patience)))
	return tr, conn
}

func (tr *trial) note(format string, args ...any) {
	tr.seen = append(tr.seen, fmt.Sprintf(format, args...))
}

// setHeaders takes lines, in which $ stands for the channel.
func (tr *trial) setHeaders(w http.ResponseWriter, lines string) {
	for line := range strings.Lines(strings.ReplaceAll(lines, "$", tr.name)) {
		name, value, _ := strings.Cut(line, ":")
		w.Header().Add(name, strings.TrimSpace(value))
	}
}

// publish takes an item's fields other than its channel, and returns the status.
func (tr *trial) publish(fields string) int {
	response, err := tr.publisher.Post(tr.publishURL+"/publish/", "application/json", strings.NewReader(fmt.Sprintf(`{"items":[{"channel":%q,%s}]}`, tr.name, fields)))
	if err != nil {
		tr.Error(err)
		return 0
	}
	_ = response.Body.Close()
	return response.StatusCode
}

// awaitSubscription publishes "~" until read has returned, since Pushpin subscribes a moment after it has answered.
func (tr *trial) awaitSubscription(read func()) {
	done, finished := make(chan struct{}), make(chan struct{})
	defer func() { close(done); <-finished }()
	go func() {
		defer close(finished)
		for {
			tr.publish(`"formats":{"ws-message":{"content":"~"},"http-stream":{"content":"~"}}`)
			select {
			case <-done:
				return
			case <-time.After(retry):
			}
		}
	}()
	read()
}

// publishThenEnd notes the status if it is not 200. Whatever the item brings comes before a full stop.
func (tr *trial) publishThenEnd(fields string) {
	if status := tr.publish(fields); status != http.StatusOK {
		tr.note("publish %d", status)
	}
	tr.publish(`"formats":{"ws-message":{"content":"."},"http-stream":{"content":"."}}`)
}

// A request is a case with plain HTTP.
type request struct {
	headers string // of the backend's response, whose body is "hi"
	item    string // to publish to the stream
	outcome
}

func (c request) run(t *testing.T, s site) []string {
	tr, conn := s.try(t, func(tr *trial, w http.ResponseWriter, _ *http.Request) {
		tr.setHeaders(w, c.headers)
		_, _ = io.WriteString(w, "hi")
	})
	fmt.Fprintf(conn, "GET /%s HTTP/1.1\r\nHost: x\r\n\r\n", tr.name)
	response, err := http.ReadResponse(bufio.NewReader(conn), nil) //nolint:bodyclose // conn is closed
	if err != nil {
		return []string{err.Error()}
	}
	if tr.note("%s", response.Status); response.StatusCode == http.StatusBadGateway {
		return tr.seen
	}
	for _, name := range []string{"A", "B", "Grip-Status", "Grip-Channel", "Set-Meta-A"} {
		if value := response.Header.Get(name); value != "" {
			tr.note("%s: %s", name, value)
		}
	}
	body, begun := bufio.NewReader(response.Body), ""
	if c.item != "" {
		tr.awaitSubscription(func() { begun, _ = body.ReadString('~') })
		tr.publishThenEnd(c.item)
	}
	rest, err := body.ReadString('.')
	if tr.note("%q", strings.ReplaceAll(begun+rest, "~", "")); err != nil && !errors.Is(err, io.EOF) {
		tr.note("cut")
	}
	return tr.seen
}

// A socket is a case with a WebSocket. The client does one thing, and reads until a full stop or the end.
type socket struct {
	extension string // the backend's, if not "grip"
	headers   string // of its answer to the client's message
	answer    string // its events; the client says "go", unless there is an item or it closes
	item      string // to publish
	closes    bool   // the client sends a close frame
	awaits    string // an event that the backend must then be sent
	outcome
}

func event(name, content string) string {
	return fmt.Sprintf("%s %x\r\n%s\r\n", name, len(content), content)
}

func (c socket) backend(awaited func()) func(*trial, http.ResponseWriter, *http.Request) {
	return func(tr *trial, w http.ResponseWriter, r *http.Request) {
		events, _ := io.ReadAll(r.Body)
		w.Header().Set("Content-Type", "application/websocket-events")
		switch got := string(events); {
		case got == "OPEN\r\n":
			w.Header().Set("Sec-WebSocket-Extensions", cmp.Or(c.extension, "grip"))
			_, _ = io.WriteString(w, got+event("TEXT", `c:{"type":"subscribe","channel":"`+tr.name+`"}`))
		case got == event("TEXT", "go") || c.closes && strings.HasPrefix(got, "CLOSE"):
			tr.setHeaders(w, c.headers)
			_, _ = io.WriteString(w, c.answer)
		case got == event("TEXT", "who"):
			_, _ = io.WriteString(w, event("TEXT", "m:user="+r.Header.Get("Meta-User"))+stop)
		case c.awaits != "" && strings.HasPrefix(got, c.awaits):
			awaited()
		}
	}
}

func (c socket) run(t *testing.T, s site) []string {
	ctx, awaited := context.WithTimeout(t.Context(), patience)
	defer awaited()
	tr, conn := s.try(t, c.backend(awaited))
	fmt.Fprintf(conn, "GET /%s HTTP/1.1\r\nHost: x\r\nConnection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n", tr.name)
	in := bufio.NewReader(conn)
	if response, err := http.ReadResponse(in, nil); err != nil || response.StatusCode != http.StatusSwitchingProtocols { //nolint:bodyclose // it has none
		return []string{fmt.Sprint(response, err)}
	}
	send := func(f ws.Frame) { check(t, ws.WriteFrame(conn, ws.MaskFrame(f))) }
	tr.awaitSubscription(func() { _, _ = in.Peek(1) })
	switch {
	case c.item != "":
		tr.publishThenEnd(c.item)
	case c.closes:
		send(ws.NewCloseFrame(ws.NewCloseFrameBody(4000, "bye")))
	default:
		send(ws.NewTextFrame([]byte("go")))
	}
	for frame := ""; frame != `text "."` && frame != "cut" && !strings.HasPrefix(frame, "close"); {
		if frame = readFrame(in); frame == `text "who"` {
			send(ws.NewTextFrame([]byte("who")))
		} else if frame != `text "~"` && !strings.HasPrefix(frame, `text "."`) {
			tr.note("%s", frame)
		}
		if strings.HasSuffix(frame, ` "tick"`) { // a keep-alive, and more would follow
			break
		}
	}
	if c.awaits != "" {
		if <-ctx.Done(); errors.Is(ctx.Err(), context.Canceled) {
			tr.note("backend %s", c.awaits)
		}
	}
	return tr.seen
}

func readFrame(in io.Reader) string {
	f, err := ws.ReadFrame(in) //nolint:staticcheck // these peers send only a few bytes
	if err != nil {
		return "cut"
	} else if f.Header.OpCode == ws.OpClose {
		status, reason := ws.ParseCloseFrameData(f.Payload)
		if status == ws.StatusInternalServerError {
			reason = "" // it is relay-proxy's own
		}
		return strings.TrimSpace(fmt.Sprint("close ", status, " ", reason))
	}
	names := map[ws.OpCode]string{ws.OpText: "text", ws.OpBinary: "binary", ws.OpPing: "ping", ws.OpPong: "pong"}
	return fmt.Sprintf("%s %q", names[f.Header.OpCode], f.Payload)
}
