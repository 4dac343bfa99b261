package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/nats-io/nats-server/v2/server"
	"github.com/nats-io/nats.go"

	"github.com/tidewater/relay/fanout/backbone"
	"github.com/tidewater/relay/fanout/backbone/backbonetest"
	"github.com/tidewater/relay/internal/testkit"
)

// ownNATS starts a stock server, which may have a monitoring port.
func ownNATS(t *testing.T, syncs, monitored bool) *server.Server {
	host := backbonetest.Host().String()
	options := &server.Options{Host: host, Port: server.RANDOM_PORT, JetStream: true, SyncAlways: syncs, JetStreamMaxStore: 1 << 31, JetStreamMaxMemory: 1 << 20, StoreDir: t.TempDir(), NoSigs: true}
	if monitored {
		options.HTTPHost = host
		options.HTTPPort = backbone.MonitorPort
	}
	own, err := server.NewServer(options)
	check(t, err)
	own.Start()
	t.Cleanup(own.Shutdown)
	if !own.ReadyForConnections(time.Minute) {
		t.Fatal("NATS has not started")
	}
	return own
}

// By default NATS confirms a message up to two minutes before that is on disk.
func TestANATSThatDoesNotSyncIsRefused(t *testing.T) {
	own := ownNATS(t, false, false)
	o, err := parseOptions([]string{"--listen=", "--publish=", "--nats", own.ClientURL(), "--route"})
	check(t, err)
	ended := make(chan error, 1)
	go func() { ended <- run(o) }()
	select {
	case err = <-ended:
	case <-time.After(time.Minute):
	}
	if !errors.Is(err, errNoSync) {
		t.Errorf("the router's end: %v", err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if _, err := backbone.NewClient(ctx, own.ClientURL()).Publish(ctx, backbone.Publication{ID: "1", Topic: "news"}); err == nil {
		t.Error("a message was confirmed that a power loss would take")
	}
}

func TestEachServerIsAskedWhetherItSyncs(t *testing.T) {
	good, bad, silent := ownNATS(t, true, true).ClientURL(), ownNATS(t, false, true).ClientURL(), ownNATS(t, true, false).ClientURL()
	for _, c := range []struct {
		servers       string
		word, allowed bool
	}{
		{good, false, true},
		{good + ",127.0.0.1:1", false, true},
		{good + "," + bad, false, false},
		{bad, true, false},
		{good + "," + silent, false, false},
		{good + "," + silent, true, true},
	} {
		if err := checkSync(t.Context(), options{nats: c.servers, route: true, natsSyncs: c.word}); c.allowed != (err == nil) {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

// Its monitoring port may be down, or filtered, or may never have been opened, in a fleet of an earlier release.
func TestARouterRestartsThoughItsNATSCannotBeAsked(t *testing.T) {
	silent, bad := ownNATS(t, true, false).ClientURL(), ownNATS(t, false, true).ClientURL()
	nc, err := nats.Connect(silent, nats.Timeout(time.Minute))
	check(t, err)
	defer nc.Close()
	check(t, backbone.CreateStream(t.Context(), nc, 1<<20, 1, backbone.AssumeSync))
	check(t, checkSync(t.Context(), options{nats: silent + ",127.0.0.1:1", route: true}))
	if err := checkSync(t.Context(), options{nats: silent + "," + bad, route: true}); !errors.Is(err, errNoSync) {
		t.Errorf("with a server that says that it does not sync: %v", err)
	}
}

// Its monitoring port is closed, so the library takes AssumeSync on trust, as the proxy takes --nats-syncs.
func TestAWrongWordThatANATSSyncsIsFoundOut(t *testing.T) {
	bug := testkit.KnownBug(t, "L2b")
	own := ownNATS(t, false, false)
	nc, err := nats.Connect(own.ClientURL(), nats.Timeout(time.Minute))
	check(t, err)
	defer nc.Close()
	if checkSync(t.Context(), options{nats: own.ClientURL(), route: true, natsSyncs: true}) == nil && backbone.CreateStream(t.Context(), nc, 1<<20, 1, backbone.AssumeSync) == nil {
		bug.Errorf("it will confirm messages that a power loss would take")
	}
}

// This stranger copies from a monitoring port that NATS has elsewhere, and lies in one word.
func TestAStrangerWhoCanReadTheMonitoringPagesCannotStopPublishing(t *testing.T) {
	bug := testkit.KnownBug(t, "S6b")
	own := ownNATS(t, true, false)
	nc, err := nats.Connect(own.ClientURL(), nats.Timeout(time.Minute))
	check(t, err)
	defer nc.Close()
	check(t, backbone.CreateStream(t.Context(), nc, 1<<20, 1, backbone.AssumeSync))
	ln, err := net.ListenTCP("tcp", &net.TCPAddr{IP: own.Addr().(*net.TCPAddr).IP, Port: backbone.MonitorPort})
	check(t, err)
	pages := http.NewServeMux()
	pages.HandleFunc("/connz", own.HandleConnz)
	pages.HandleFunc("/varz", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `{"server_id":%q,"jetstream":{"config":{}}}`, own.ID())
	})
	stranger := &http.Server{Handler: pages}
	go stranger.Serve(ln) //nolint:errcheck // it is closed
	defer stranger.Close()
	for range 5 { // a late answer does not count
		if _, err := backbone.NewClient(t.Context(), own.ClientURL()).Publish(t.Context(), backbone.Publication{ID: "1", Topic: "news"}); errors.Is(err, errNoSync) {
			bug.Errorf("%v", err)
			return
		}
	}
}
