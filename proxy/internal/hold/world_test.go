package hold_test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/fanout/backbone"
	"github.com/tidewater/relay/fanout/backbone/backbonetest"
	"github.com/tidewater/relay/proxy/internal/grip"
	"github.com/tidewater/relay/proxy/internal/hold"
	"github.com/tidewater/relay/proxy/internal/publish"
	"github.com/tidewater/relay/relaytest"
)

const patience = time.Minute

var secret = grip.Secret("sesame")

// A world is two proxies with one log, and a backend that answers a message "say X" with the events X.
type world struct {
	*testing.T
	ctx         context.Context
	fleet       *relaytest.Fleet
	config      hold.Config
	log         *backbone.Client
	here, there relay.Listener
	proxies     []*hold.Proxy
	backend     *http.Server
	listener    *net.TCPListener // the backend's
	publisher   http.Handler
	heard       chan string                                                   // "TYPE content user" for each event
	first       atomic.Pointer[func(http.ResponseWriter, *http.Request) bool] // may deal with a request first
	probes      atomic.Int32
	doubts      sync.Map      // the header Grip-In-Doubt, by "TYPE content" of the events that came with it
	gate        chan struct{} // the backend answers "wait" once it can take from this
}

func newWorld(t *testing.T, config hold.Config) *world {
	ctx, cancel := context.WithTimeout(t.Context(), 2*patience)
	t.Cleanup(cancel)
	w := &world{T: t, ctx: ctx, fleet: relaytest.New(t), config: config, heard: make(chan string, 10000), gate: make(chan struct{})}
	w.config.Secret, w.config.Backend = secret, &url.URL{Scheme: "http", Host: newBackendAddress()}
	w.startBackend()
	log := w.newLog()
	w.log = log
	w.here, w.there, w.publisher = w.newProxy(log), w.newProxy(log), publish.Handler(log, secret)
	return w
}

var worlds atomic.Int32

// newBackendAddress is one that no other world has had. Their proxies never stop trying to tell their backends of their clients' ends.
func newBackendAddress() string {
	n := worlds.Add(1)
	return fmt.Sprintf("127.7.%d.%d:0", n/250%250, n%250+1)
}

func (w *world) check(err error) {
	if w.Helper(); err != nil {
		w.Fatal(err)
	}
}

func (w *world) equal(got, want any) {
	if w.Helper(); got != want {
		w.Fatalf("got %#v, want %#v", got, want)
	}
}

func (w *world) newLog() *backbone.Client {
	server := backbonetest.StartAt(w.T, netip.MustParseAddrPort("127.0.0.1:0"), w.TempDir(), 1<<28)
	return backbone.NewClient(w.ctx, server.Addr().String())
}

func (w *world) newProxy(log *backbone.Client) relay.Listener {
	proxy, err := hold.New(w.ctx, log, w.config)
	w.check(err)
	w.proxies = append(w.proxies, proxy)
	ln := w.fleet.Listen()
	accepting := make(chan struct{})
	go func() { _ = proxy.Serve(watchedListener{ln, sync.OnceFunc(func() { close(accepting) })}) }()
	<-accepting // a real worker greets its agent only then, with CheckState set. The fleet would not wait
	return ln
}

type watchedListener struct {
	relay.Listener
	onAccept func()
}

func (l watchedListener) Inner() net.Listener { return l.Listener }

func (l watchedListener) AcceptConn() (relay.Conn, error) {
	l.onAccept()
	return l.Listener.AcceptConn()
}

func (w *world) move() {
	w.fleet.Move(w.here, w.there)
	w.here, w.there = w.there, w.here
}

func (w *world) listenAsBackend() (net.Listener, error) {
	backbonetest.AwaitClosed(w.T, w.config.Backend.Host)
	return net.Listen("tcp", w.config.Backend.Host)
}

func (w *world) startBackend() {
	ln, err := w.listenAsBackend()
	if w.check(err); w.backend == nil {
		w.config.Backend.Host = ln.Addr().String()
	}
	server := &http.Server{Handler: w}
	server.SetKeepAlivesEnabled(false) // so that no request can be in doubt when it stops
	w.backend, w.listener = server, ln.(*net.TCPListener)
	go func() { _ = server.Serve(ln) }()
	w.Cleanup(func() { server.Close() })
}

func event(name, content string) string {
	return string(grip.Event{Type: name, Content: []byte(content)}.Append(nil))
}

func (w *world) ServeHTTP(out http.ResponseWriter, r *http.Request) {
	if err := secret.Check(r.Header.Get("Grip-Sig")); err != nil {
		w.Error("a request is not signed:", err)
	}
	if f := w.first.Load(); f != nil && (*f)(out, r) {
		return
	}
	for name, values := range r.URL.Query() {
		out.Header().Set(name, values[0])
	}
	if r.URL.Path == "/private" {
		http.Error(out, "who are you?", http.StatusUnauthorized)
		return
	} else if r.Header.Get("Content-Type") != grip.EventsType {
		fmt.Fprintf(out, "hello%s\n", r.Header.Get("Meta-User"))
		return
	}
	body, _ := io.ReadAll(r.Body)
	events, _ := grip.ParseEvents(body)
	if r.Header.Get("Connection-Id") == hold.ProbeID {
		w.probes.Add(1)
		return
	} else if len(events) == 0 {
		w.heard <- "nothing"
	}
	for _, e := range events {
		if doubt := r.Header.Get("Grip-In-Doubt"); doubt != "" {
			w.doubts.Store(e.Type+" "+string(e.Content), doubt)
		}
		w.heard <- fmt.Sprintf("%s %s %s", e.Type, e.Content, r.Header.Get("Meta-User"))
		switch said, saying := strings.CutPrefix(string(e.Content), "say "); {
		case e.Type == "OPEN":
			out.Header().Set("Sec-WebSocket-Extensions", "grip")
			out.Header().Set("Set-Meta-User", "ada")
			fmt.Fprint(out, "OPEN\r\n", event("TEXT", `c:{"type":"subscribe","channel":"news"}`))
		case saying:
			fmt.Fprint(out, said)
		case string(e.Content) == "hang":
			<-r.Context().Done()
		case string(e.Content) == "wait":
			select {
			case <-w.gate:
			case <-r.Context().Done():
			}
		case string(e.Content) == "crash":
			panic(http.ErrAbortHandler)
		case e.Type == "TEXT":
			fmt.Fprint(out, event("TEXT", "m:"+string(e.Content)))
		}
	}
}

func (w *world) expectHeard(want string) {
	w.Helper()
	select {
	case got := <-w.heard:
		w.equal(got, want)
	case <-w.ctx.Done():
		w.Fatalf("the backend has not heard %q", want)
	}
}

func (w *world) post(token, body string) int {
	request, response := httptest.NewRequest(http.MethodPost, "/publish/", strings.NewReader(body)), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer "+token)
	w.publisher.ServeHTTP(response, request)
	return response.Code
}

func (w *world) publish(channel, text string) {
	body := fmt.Sprintf(`{"items":[{"channel":%q,"formats":{"ws-message":{"content":%q},"http-stream":{"content":%q}}}]}`, channel, text, text+"\n")
	if status := w.post(secret.Sign("test"), body); status != http.StatusOK {
		w.Errorf("publishing got %d", status)
	}
}

func (w *world) get(path string) *http.Response {
	request, _ := http.NewRequestWithContext(w.ctx, http.MethodGet, "http://"+w.here.Addr().String()+path, nil)
	request.Header.Set("Meta-User", "mallory")
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	w.check(err)
	return response
}

// stream returns a function that checks the next line.
func (w *world) stream(query string) (expect func(string), body io.Reader) {
	lines := bufio.NewReader(w.get("/?Grip-Hold=stream&Grip-Channel=news" + query).Body) //nolint:bodyclose // ends with ctx
	expect = func(want string) {
		w.Helper()
		line, err := lines.ReadString('\n')
		w.check(err)
		w.equal(line, want+"\n")
	}
	expect("hello")
	return expect, lines
}

type client struct {
	*world
	ws *websocket.Conn
}

func (w *world) dial(query string) client {
	options := &websocket.DialOptions{HTTPHeader: http.Header{"Meta-User": {"mallory"}}, Subprotocols: []string{"a", "b"}}
	ws, _, err := websocket.Dial(w.ctx, "ws://"+w.here.Addr().String()+"/?"+query, options) //nolint:bodyclose // Dial owns it
	w.check(err)
	ws.SetReadLimit(-1)
	w.Cleanup(func() { _ = ws.CloseNow() })
	w.expectHeard("OPEN  ")
	return client{w, ws}
}

func (c client) send(text string) { c.check(c.ws.Write(c.ctx, websocket.MessageText, []byte(text))) }

func (c client) read() string {
	c.Helper()
	_, message, err := c.ws.Read(c.ctx)
	c.check(err)
	return string(message)
}

// control has the backend send a control message, and waits until it has been obeyed.
func (c client) control(text string) {
	c.send("say " + event("TEXT", "c:"+text) + event("TEXT", "m:done"))
	c.equal(c.read(), "done")
	<-c.heard
}

func (c client) expectClose(status websocket.StatusCode, reason string) {
	c.Helper()
	var err error
	for err == nil {
		_, _, err = c.ws.Read(c.ctx)
	}
	if websocket.CloseStatus(err) != status || !strings.Contains(err.Error(), reason) {
		c.Fatalf("got %v, want %v and %q", err, status, reason)
	}
}
