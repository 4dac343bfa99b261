// Package hold keeps clients' WebSockets and HTTP streams open for a stateless GRIP
// backend, and passes other requests through. Nothing upstream belongs to a client,
// so a connection moves with a little state, and the backend never hears of it.
package hold

import (
	"cmp"
	"context"
	"crypto/rand"
	"math"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/fanout"
	"github.com/tidewater/relay/fanout/backbone"
	"github.com/tidewater/relay/proxy/internal/grip"
	"github.com/tidewater/relay/relayhttp"
	"github.com/tidewater/relay/relayws"
)

// The defaults of a Config.
const (
	DefaultTimeout = 15 * time.Second
	DefaultOutage  = 30 * time.Second
	DefaultCalls   = 512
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
	hub        *fanout.Hub
	archive    *backbone.Client
	overdue    atomic.Pointer[<-chan struct{}] // see look
	log        int64                           // tells the hub's log from any other
	upgrader   relayws.Upgrader
	events     *http.Transport
	requests   *http.Transport // apart, so that long downloads cannot hold up events
	turns      chan struct{}   // one for each call in progress
	share      chan struct{}   // one for each of them that tells an overdue end
	continuing atomic.Int32    // see unsent.go
	doubt      doubt           // of neverContinues
	hold       atomic.Int64    // see holdTime
	stall      atomic.Int64    // stallTimeout, except in tests
	uploadTime atomic.Int64    // uploadTimeout, except in tests
	signed     atomic.Pointer[signature]
	farewells  atomic.Int32 // that sayFarewell has yet to give
	gaveUp     sync.Once    // each listener may call Stop
	sockets    sync.Map     // of *socket, for Stop
	stopped    atomic.Bool
	stopping   chan struct{} // closed when that is set
}

// New returns a proxy once it has reached the log.
func New(ctx context.Context, log *backbone.Client, config Config) (*Proxy, error) {
	config.Timeout, config.Outage = cmp.Or(config.Timeout, DefaultTimeout), cmp.Or(config.Outage, DefaultOutage)
	config.Calls = cmp.Or(config.Calls, DefaultCalls)
	if len(config.Secret) == 0 {
		config.Secret = grip.Secret(rand.Text()) // libraries know a proxy by its signature, even if they do not check it
	}
	created, err := log.Created(ctx)
	if err != nil {
		return nil, err
	}
	p := &Proxy{Config: config, archive: log, log: created.UnixNano()}
	p.stall.Store(int64(stallTimeout))
	p.uploadTime.Store(int64(uploadTimeout))
	p.requests, p.events, p.turns = newTransport(config), newTransport(config), make(chan struct{}, config.Calls)
	p.share, p.stopping = make(chan struct{}, max(1, config.Calls/overdueShare)), make(chan struct{})
	p.events.MaxConnsPerHost, p.events.ExpectContinueTimeout = config.Calls, math.MaxInt64 // see send
	p.upgrader.CheckOrigin = func(*http.Request) bool { return true }                      // the backend has
	p.upgrader.MovedIn, p.upgrader.Parked, p.upgrader.CheckState = p.resumeSocket, true, p.checkState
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
	server := &http.Server{
		Handler: http.HandlerFunc(p.route), MaxHeaderBytes: maxHeader, ConnContext: withWire,
		ReadHeaderTimeout: 30 * time.Second, ReadTimeout: uploadTimeout, IdleTimeout: 10 * time.Minute,
	}
	return relayhttp.Serve(server, streamListener{p.upgrader.Listener(ln), p})
}

func (p *Proxy) route(w http.ResponseWriter, r *http.Request) {
	if err := filter(r); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	r.Header.Del("Accept-Encoding") // nothing could be added to a compressed stream
	if strings.EqualFold(r.Header.Get("Upgrade"), "websocket") {
		p.openSocket(w, r)
	} else {
		r.Header.Del("Upgrade") // nothing would filter what went through a tunnel
		p.pass(w, r)
	}
}
