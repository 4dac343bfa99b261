package main

import (
	"context"
	"errors"
	"net"
	"net/http"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sys/unix"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/fanout/backbone"
	"github.com/tidewater/relay/proxy/internal/api"
	"github.com/tidewater/relay/proxy/internal/publish"
	"github.com/tidewater/relay/proxy/internal/servertls"
	"github.com/tidewater/relay/relaytls"
)

// How many strangers may be connected to publish. They take the same descriptors as clients do.
const (
	publishSeats = 1024
	keylessSeats = 2048 // when nobody can show that it is no stranger
)

// Clients' messages are read in batches, which wakes fewer threads.
// The state of one that is far behind may hold a whole answer of the backend's, and a megabyte of its own messages.
var listening = relay.ListenConfig{Gather: 4 * time.Millisecond, MaxState: 7 << 20}

// listen opens the clients' ports.
func listen(o options) (listeners []relay.Listener, err error) {
	if o.listenTLS != "" {
		// HTTP/2 is not offered, since it cannot move.
		config, err := servertls.New([]servertls.Files{{Cert: o.cert, Key: o.key}}, []string{"http/1.1"}, func() []byte { return o.Secret })
		if err != nil {
			return nil, err
		}
		ln, err := listening.Listen("tcp", o.listenTLS)
		if err != nil {
			return nil, err
		}
		listeners = append(listeners, relaytls.NewListener(ln, config))
	}
	if o.listen == "" {
		return listeners, nil
	}
	ln, err := listening.Listen("tcp", o.listen)
	return append(listeners, ln), err
}

// serveAPIs serves publish calls and metrics, which do not move.
func serveAPIs(o options, log *backbone.Client) (stop func(), err error) {
	var stops []func()
	start := func(config net.ListenConfig, address string, serve func(net.Listener) (stop func())) error {
		if address == "" {
			return nil
		}
		ln, err := config.Listen(context.Background(), "tcp", address)
		if err != nil {
			return err
		}
		stops = append(stops, serve(ln))
		return nil
	}
	secret, shared := o.Secret, net.ListenConfig{}
	if o.publishWithoutKey {
		secret = nil
	}
	if o.nats != "" { // any of this host's proxies will do
		shared.Control = reusePort
	}
	seats := publishSeats
	if len(secret) == 0 {
		seats = keylessSeats
	}
	hasKey := func(r *http.Request) bool { return len(secret) > 0 && publish.Authorize(secret, r) == nil }
	prometheus.MustRegister(logUp(log))
	publishing := publish.Handler(log, secret)
	if len(secret) == 0 && !o.publishWithoutKey {
		publishing = publish.OwnUsers(publishing)
	}
	servePublishing := func(ln net.Listener) func() { return api.Serve(ln, seats, hasKey, publishing).Stop }
	serveMetrics := func(ln net.Listener) func() {
		server := api.ServeMetrics(ln)
		return func() { _ = server.Shutdown(context.Background()) }
	}
	err = errors.Join(start(shared, o.publish, servePublishing), start(net.ListenConfig{}, o.metrics, serveMetrics))
	return func() {
		for _, stop := range stops {
			stop()
		}
	}, err
}

func reusePort(_, _ string, c syscall.RawConn) (err error) {
	failed := c.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_REUSEPORT, 1) })
	return errors.Join(failed, err)
}
