package backbone_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nats-io/nats-server/v2/server"
	"github.com/nats-io/nats.go"

	"github.com/tidewater/relay/fanout/backbone"
	"github.com/tidewater/relay/fanout/backbone/backbonetest"
)

// stock returns the settings of a server with a monitoring port.
func stock(t *testing.T, syncs bool) *server.Options {
	host := backbonetest.Host().String()
	return &server.Options{
		ServerName: host, Host: host, Port: 14222, HTTPHost: host, HTTPPort: backbone.MonitorPort, NoSigs: true,
		JetStream: true, SyncAlways: syncs, JetStreamMaxStore: 1 << 25, JetStreamMaxMemory: 1 << 20, StoreDir: t.TempDir(),
	}
}

func runServer(t *testing.T, options *server.Options) *server.Server {
	own, err := server.NewServer(options.Clone())
	check(t, err)
	own.Start()
	if t.Cleanup(func() { own.Shutdown(); own.WaitForShutdown() }); !own.ReadyForConnections(time.Minute) {
		t.Fatal("NATS has not started")
	}
	return own
}

func runStock(t *testing.T, options *server.Options) (url string, stop func()) {
	own := runServer(t, options)
	return own.ClientURL(), func() { own.Shutdown(); own.WaitForShutdown() }
}

func create(t *testing.T, url string, options ...backbone.StreamOption) error {
	nc, err := nats.Connect(url, nats.Timeout(time.Minute))
	check(t, err)
	defer nc.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	return backbone.CreateStream(ctx, nc, 1<<20, 1, options...)
}

func publishOne(t *testing.T, client *backbone.Client) error {
	_, err := client.Publish(t.Context(), backbone.Publication{ID: nats.NewInbox(), Topic: "t"})
	return err
}

func TestCreateStreamRefusesWhatIsNotKnownToSync(t *testing.T) {
	t.Parallel()
	unmonitored := stock(t, true)
	unmonitored.HTTPPort = 0
	good, _ := runStock(t, stock(t, true))
	bad, _ := runStock(t, stock(t, false))
	unknown, _ := runStock(t, unmonitored)
	for _, err := range []error{create(t, bad), create(t, bad, backbone.AssumeSync), create(t, unknown)} {
		if !errors.Is(err, backbone.ErrNoSync) {
			t.Errorf("got %v", err)
		}
	}
	check(t, errors.Join(create(t, good), create(t, unknown, backbone.AssumeSync)))
	check(t, create(t, unknown)) // it exists, and a monitoring port must not keep a router from restarting
}

func TestNothingIsConfirmedWhileAServerSaysThatItDoesNotSync(t *testing.T) {
	t.Parallel()
	options := stock(t, true)
	url, stop := runStock(t, options)
	check(t, create(t, url))
	client := backbone.NewClient(t.Context(), url)
	for _, syncs := range []bool{true, false, true} {
		stop()
		options.SyncAlways = syncs
		_, stop = runStock(t, options)
		if err := publishOne(t, client); syncs && err != nil || !syncs && !errors.Is(err, backbone.ErrNoSync) {
			t.Fatalf("with sync %t: %v", syncs, err)
		}
	}
}

func TestAMemberThatWasDownAndUnlistedIsAskedToo(t *testing.T) {
	t.Parallel()
	all := []*server.Options{stock(t, true), stock(t, true), stock(t, false)}
	for _, o := range all {
		o.Cluster = server.ClusterOpts{Name: "test", Host: o.Host, Port: 16222}
		o.Routes = server.RoutesFromStr(fmt.Sprintf("nats://%s:16222,nats://%s:16222", all[0].Host, all[1].Host))
	}
	url, _ := runStock(t, all[0])
	runStock(t, all[1])
	eventually := func(what string, is func() bool) {
		for deadline := time.Now().Add(time.Minute); !is(); time.Sleep(50 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatal("gave up waiting for", what)
			}
		}
	}
	eventually("the cluster", func() bool { return create(t, url) == nil })
	client := backbone.NewClient(t.Context(), url)
	check(t, publishOne(t, client))
	runStock(t, all[2])
	eventually("a refusal", func() bool { return errors.Is(publishOne(t, client), backbone.ErrNoSync) })
}

func TestAMonitoringPortThatHangsIsWaitedForOnce(t *testing.T) {
	t.Parallel()
	options := stock(t, true)
	options.HTTPPort = 0
	url, _ := runStock(t, options)
	check(t, create(t, url, backbone.AssumeSync))
	hung, err := net.Listen("tcp", netip.AddrPortFrom(netip.MustParseAddr(options.Host), backbone.MonitorPort).String())
	check(t, err)
	defer hung.Close()
	client := backbone.NewClient(t.Context(), url)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute) // half of what a wait for each would take
	defer cancel()
	for i := range 60 {
		_, err := client.Publish(ctx, backbone.Publication{ID: fmt.Sprint(i), Topic: "t"})
		check(t, err)
	}
}

// standIn holds a server's monitoring port. It says what syncs does, and lists the callers that connz does.
func standIn(t *testing.T, url string, syncs func() bool, connz http.HandlerFunc) {
	nc, err := nats.Connect(url, nats.Timeout(time.Minute))
	check(t, err)
	defer nc.Close()
	id := nc.ConnectedServerId()
	host, _, _ := net.SplitHostPort(nc.ConnectedAddr())
	ln, err := net.Listen("tcp", net.JoinHostPort(host, fmt.Sprint(backbone.MonitorPort)))
	check(t, err)
	mux := http.NewServeMux()
	mux.HandleFunc("/connz", connz)
	mux.HandleFunc("/varz", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `{"server_id":%q,"port":14222,"jetstream":{"config":{"sync_always":%t}}}`, id, syncs())
	})
	port := &http.Server{Handler: mux}
	go port.Serve(ln) //nolint:errcheck // it is closed
	t.Cleanup(func() { port.Close() })
}

// monitoredBy returns a client of a server whose own monitoring port says what syncs does, and takes lag over each page.
func monitoredBy(t *testing.T, lag time.Duration, syncs func() bool) *backbone.Client {
	options := stock(t, true)
	options.HTTPPort = 0
	own := runServer(t, options)
	check(t, create(t, own.ClientURL(), backbone.AssumeSync))
	standIn(t, own.ClientURL(), func() bool { time.Sleep(lag); return syncs() }, func(w http.ResponseWriter, r *http.Request) {
		time.Sleep(lag)
		own.HandleConnz(w, r)
	})
	return backbone.NewClient(t.Context(), own.ClientURL())
}

func TestAStrangerAtAFreeMonitoringPortIsNotBelieved(t *testing.T) {
	t.Parallel()
	options := stock(t, true)
	options.HTTPPort = 0
	url, _ := runStock(t, options)
	var syncs atomic.Bool
	standIn(t, url, syncs.Load, func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprintf(w, `{"connections":[{"cid":%s,"name":""},{"name":%q}]}`, r.FormValue("cid"), r.URL.RawQuery)
	})
	syncs.Store(true)
	if err := create(t, url); !errors.Is(err, backbone.ErrNoSync) {
		t.Errorf("a log was made on a stranger's word: %v", err)
	}
	syncs.Store(false)
	check(t, create(t, url, backbone.AssumeSync))
	check(t, create(t, url)) // as a router restarts
	check(t, publishOne(t, backbone.NewClient(t.Context(), url)))
}

func TestAServerThatWantsAPasswordIsBelieved(t *testing.T) {
	t.Parallel()
	options := stock(t, true)
	options.Username, options.Password = "ali", "sesame"
	url := fmt.Sprintf("nats://ali:sesame@%s:%d", options.Host, options.Port)
	_, stop := runStock(t, options)
	check(t, create(t, url))
	stop()
	options.SyncAlways = false
	runStock(t, options)
	if err := publishOne(t, backbone.NewClient(t.Context(), url)); !errors.Is(err, backbone.ErrNoSync) {
		t.Errorf("got %v", err)
	}
}

func TestASlowMonitoringPortDoesNotSetThePaceAndIsStillHeard(t *testing.T) {
	t.Parallel()
	var asked atomic.Int64
	var unsafe atomic.Bool
	client := monitoredBy(t, time.Second, func() bool { asked.Add(1); return !unsafe.Load() })
	const calls = 20
	for range calls {
		check(t, publishOne(t, client))
	}
	if asked.Load() >= calls {
		t.Fatal("each call has waited for an answer of its own")
	}
	unsafe.Store(true)
	await(t, "a refusal", func() bool { return errors.Is(publishOne(t, client), backbone.ErrNoSync) })
}

func TestAPublisherAsksAServerAtMostTenTimesASecond(t *testing.T) {
	t.Parallel()
	var asked atomic.Int64
	client, began := monitoredBy(t, 0, func() bool { asked.Add(1); return true }), time.Now()
	for range 100 {
		check(t, publishOne(t, client))
	}
	if n, took := asked.Load(), time.Since(began); n > 1+int64(took/(100*time.Millisecond)) {
		t.Errorf("it asked %d times in %v", n, took)
	}
}
