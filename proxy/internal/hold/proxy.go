// Package hold keeps clients' WebSockets and HTTP streams open for a stateless GRIP
// backend, and passes other requests through. Nothing upstream belongs to a client,
// so a connection moves with a little state, and the backend never hears of it.
package hold

import (
	"cmp"
	"context"
	"crypto/rand"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/fanout"
	"github.com/tidewater/relay/fanout/backbone"
	"github.com/tidewater/relay/proxy/internal/awake"
	"github.com/tidewater/relay/proxy/internal/grip"
	"github.com/tidewater/relay/proxy/internal/pass"
	"github.com/tidewater/relay/relayhttp"
	"github.com/tidewater/relay/relayws"
)

// The defaults of a Config.
const (
	DefaultTimeout = 15 * time.Second
	DefaultOutage  = 30 * time.Second
	DefaultCalls   = 512
	// DefaultRequestTimeout takes DefaultTimeout's place for plain requests. It outlasts a long poll of 25 s.
	DefaultRequestTimeout = 29 * time.Second
)

const (
	maxHeader   = 64 << 10
	maxResponse = 4 << 20 // of events, or the start of a stream
)

// Config sets up a Proxy. Only Backend is required.
type Config struct {
	Backend *url.URL
	Secret  grip.Secret   // signs requests to the backend
	Issuer  string        // is named in the signature
	Timeout time.Duration // for the backend's answer, or the log's
	Outage  time.Duration // how long a client with messages waits for a backend that cannot be reached
	Calls   int           // the most requests with WebSocket events that the backend has at once
}

// A Proxy serves clients on any number of listeners.
type Proxy struct {
	Config
	hub               *fanout.Hub
	question          atomic.Pointer[question] // see look
	joins             atomic.Bool              // the backend has subscribed a WebSocket after its OPEN
	holdsUnrepeatable atomic.Bool              // it has made a stream of a request that is not a bare GET
	log               atomic.Int64             // tells the hub's log from any other
	plain             pass.Proxy
	upgrader          relayws.Upgrader
	pool              pool          // for WebSockets' events
	turns             chan struct{} // one for each call in progress
	share             chan struct{} // one for each of them that is overdue
	expectation       expectation
	wary              atomic.Pointer[awake.Limit] // see isAway
	grace             atomic.Int64                // answerGrace, except in tests
	signed            atomic.Pointer[signature]
	errands           atomic.Int32 // handlers, and calls that have no connection; for Stop
	sockets           sync.Map     // of *socket, by its ws
	streams           sync.Map     // its keys are *stream
	checked           checkedStates
	stopped           atomic.Bool
}

// New returns a proxy once it has reached the log.
func New(ctx context.Context, log *backbone.Client, config Config) (*Proxy, error) {
	requestTimeout := cmp.Or(config.Timeout, DefaultRequestTimeout)
	config.Timeout, config.Outage = cmp.Or(config.Timeout, DefaultTimeout), cmp.Or(config.Outage, DefaultOutage)
	config.Calls = cmp.Or(config.Calls, DefaultCalls)
	if len(config.Secret) == 0 {
		config.Secret = grip.Secret(rand.Text()) // libraries know a proxy by its signature, even if they do not check it
	}
	created, err := log.Created(ctx)
	if err != nil {
		return nil, err
	}
	p := &Proxy{Config: config}
	p.log.Store(created.UnixNano())
	p.grace.Store(int64(answerGrace))
	p.turns = make(chan struct{}, config.Calls)
	p.share = make(chan struct{}, max(1, config.Calls/overdueShare))
	p.upgrader.CheckOrigin = func(*http.Request) bool { return true } // see checkOrigin
	p.upgrader.MovedIn, p.upgrader.Parked, p.upgrader.CheckState, p.upgrader.OnPong = p.resumeSocket, true, p.checkState, p.gatherPong
	p.plain = pass.Proxy{Backend: p.Backend, Transport: newTransport(config), Timeout: requestTimeout, Sign: p.sign, Refuse: refuse}
	p.plain.Report = func(err error, client string) { _ = report(err, client) }
	p.hub, err = log.NewHub(ctx, wholeRecord)
	return p, err
}

// wholeRecord keeps a stranger's message in the log from spoiling those after it.
func wholeRecord(m fanout.Message) []byte {
	if _, rest, ok := grip.CutRecord(m.Payload); !ok || len(rest) > 0 {
		return nil
	}
	return append([]byte(nil), m.Payload...)
}

// Serve returns [http.ErrServerClosed] once ln has retired.
func (p *Proxy) Serve(ln relay.Listener) error {
	server := &http.Server{Handler: http.HandlerFunc(p.route), MaxHeaderBytes: maxHeader, DisableGeneralOptionsHandler: true}
	p.plain.Attend(server)
	return relayhttp.Serve(server, streamListener{p.upgrader.Listener(ln), p})
}

func (p *Proxy) route(w http.ResponseWriter, r *http.Request) {
	p.errands.Add(1)
	defer p.errands.Add(-1)
	p.lastIfStopped(w)
	if err := pass.Filter(r, p.Backend); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
	} else if strings.EqualFold(r.Header.Get("Upgrade"), "websocket") {
		p.openSocket(w, r)
	} else {
		p.serveRequest(w, r)
	}
}
