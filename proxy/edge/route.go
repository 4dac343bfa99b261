package edge

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
	"time"
)

// A Route says where one listener's clients go.
type Route struct {
	Listen   string
	Backends []string // each as host:port

	TLS           *tls.Config        // ends the client's; nil passes everything through
	BackendTLS    func() *tls.Config // nil for none; it makes a config for each connection, whose ServerName defaults to the backend's host
	ProxyProtocol bool               // send version 2's header
	CheckInterval time.Duration      // zero for no health checks
}

// A route is a Route in use.
type route struct {
	Route
	checking   context.Context // ends at stopChecks
	stopChecks func()

	mu         sync.Mutex
	candidates []*candidate
	next       int // where the search for a backend begins, so that equals take turns
}

// start keeps what the listener's last route, if any, knew of its backends' health.
func (e *Edge) start(settings Route, last *route) *route {
	r := &route{Route: settings}
	ctx, cancel := context.WithCancel(context.Background())
	r.checking, r.stopChecks = ctx, cancel
	for _, address := range r.Backends {
		c := &candidate{backend: e.backends.named(address)}
		c.up, c.markDown = context.WithCancel(context.Background())
		r.candidates = append(r.candidates, c)
		// A lone backend is dialled whatever a check would say.
		if r.CheckInterval > 0 && len(r.Backends) > 1 {
			if last != nil && last.isDown(c.backend) {
				c.markDown()
			}
			go r.keepChecking(ctx, c)
		}
	}
	return r
}

func (r *route) tlsTo(address string) *tls.Config {
	config := r.BackendTLS()
	if config.ServerName == "" {
		config.ServerName, _, _ = net.SplitHostPort(address) // a bad address fails its dial
	}
	return config
}
