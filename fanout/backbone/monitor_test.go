package backbone_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nats-io/nats-server/v2/server"
	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"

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
	if t.Cleanup(func() { stopServer(own) }); !own.ReadyForConnections(time.Minute) {
		t.Fatal("NATS has not started")
	}
	return own
}

// stopServer first lets NATS finish the probes that a check does not wait for. A server that
// is milliseconds old may have yet to start a goroutine, which would panic on one in the shutdown.
func stopServer(s *server.Server) {
	for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(time.Millisecond) {
		if info, err := s.Jsz(nil); err != nil || info.API.Inflight == 0 {
			break
		}
	}
	s.Shutdown()
	s.WaitForShutdown()
}

func runStock(t *testing.T, options *server.Options) (url string, stop func()) {
	own := runServer(t, options)
	return own.ClientURL(), func() { stopServer(own) }
}

func create(t *testing.T, url string, options ...nats.Option) error {
	nc, err := nats.Connect(url, append(options, nats.Timeout(time.Minute), nats.ErrorHandler(func(*nats.Conn, *nats.Subscription, error) {}))...)
	check(t, err)
	defer nc.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 7*time.Second)
	defer cancel()
	return backbone.CreateStream(ctx, nc, 1<<20, 1)
}

func publishOne(t *testing.T, client *backbone.Client) error {
	_, err := client.Publish(t.Context(), backbone.Publication{ID: nats.NewInbox(), Topic: "t"})
	return err
}

func TestCreateStreamRefusesWhatIsNotKnownToSync(t *testing.T) {
	t.Parallel()
	closed := stock(t, true)
	closed.HTTPPort = 0
	good, _ := runStock(t, stock(t, true))
	bad, _ := runStock(t, stock(t, false))
	unknown, _ := runStock(t, closed)
	for _, err := range []error{create(t, bad), create(t, unknown)} {
		if !errors.Is(err, backbone.ErrNoSync) || !errors.Is(err, backbone.ErrUnfit) {
			t.Errorf("got %v", err)
		}
	}
	check(t, create(t, good))
}

// unconfirmed fails the test unless a publication waits for proof.
func unconfirmed(t *testing.T, client *backbone.Client) {
	t.Helper()
	head(t, client) // so that it has a link
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if _, err := client.Publish(ctx, backbone.Publication{ID: nats.NewInbox(), Topic: "t"}); !errors.Is(err, backbone.ErrNoSync) {
		t.Errorf("with no proof: %v", err)
	}
}

// unmonitored returns a server that has the log, and has since restarted with its monitoring port closed.
func unmonitored(t *testing.T, syncs bool) *server.Server {
	options := stock(t, true)
	url, stop := runStock(t, options)
	check(t, create(t, url))
	stop()
	options.HTTPPort, options.SyncAlways = 0, syncs
	return runServer(t, options)
}

// monitor holds a server's monitoring port, with sockets that own has seen. It shows the server's pages, as edit leaves them.
func monitor(t *testing.T, s *server.Server, own func(net.Conn), edit func(page string) string) {
	ln, err := net.ListenTCP("tcp", &net.TCPAddr{IP: s.Addr().(*net.TCPAddr).IP, Port: backbone.MonitorPort})
	check(t, err)
	pages := http.NewServeMux()
	pages.HandleFunc("/varz", s.HandleVarz)
	pages.HandleFunc("/jsz", s.HandleJsz)
	port := &http.Server{
		ConnContext: func(ctx context.Context, c net.Conn) context.Context { own(c); return ctx },
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			page := httptest.NewRecorder()
			pages.ServeHTTP(page, r)
			fmt.Fprint(w, edit(page.Body.String()))
		}),
	}
	go port.Serve(ln) //nolint:errcheck // it is closed
	t.Cleanup(func() { port.Close() })
}

func TestALogThatExistsIsNotUsedWithoutProofEither(t *testing.T) {
	t.Parallel()
	own := unmonitored(t, true)
	client := backbone.NewClient(t.Context(), own.ClientURL())
	if unconfirmed(t, client); head(t, client) != 0 {
		t.Error("the message was sent")
	}
	if err := client.Check(t.Context()); !errors.Is(err, backbone.ErrNoSync) || !strings.Contains(err.Error(), ":8222") {
		t.Errorf("at a start: %v", err)
	}
	monitor(t, own, func(net.Conn) {}, strings.Clone)
	check(t, publishOne(t, client))
}

// A member can restart without syncing while the link is to another, and can then lose power before it is asked again.
func TestAnAnswerFromBeforeAMessageDoesNotConfirmIt(t *testing.T) {
	t.Parallel()
	own := unmonitored(t, true)
	var says atomic.Value
	says.Store(`"sync_always": true`)
	monitor(t, own, func(net.Conn) {}, func(page string) string { return strings.Replace(page, `"sync_always": true`, says.Load().(string), 1) })
	client := backbone.NewClient(t.Context(), own.ClientURL())
	check(t, publishOne(t, client))
	says.Store("nothing that can be read")
	unconfirmed(t, client)
	says.Store(`"sync_always": true`)
	check(t, publishOne(t, client))
	says.Store(`"sync_always": false`)
	if err := publishOne(t, client); !errors.Is(err, backbone.ErrNoSync) {
		t.Errorf("got %v", err)
	}
	says.Store(`"sync_always": true`)
	check(t, publishOne(t, client))
}

func TestServersThatShareAHostAreEachAskedAtTheirOwnPort(t *testing.T) {
	t.Parallel()
	other, ours := stock(t, false), stock(t, true)
	ours.Host, ours.HTTPHost, ours.Port, ours.HTTPPort = other.Host, other.Host, 14223, 18223
	runStock(t, other)
	url, _ := runStock(t, ours)
	check(t, create(t, url))
	check(t, publishOne(t, backbone.NewClient(t.Context(), url)))

	first, second := stock(t, true), stock(t, false)
	second.Host, second.HTTPHost, second.Port, second.HTTPPort = first.Host, first.Host, 14223, 18223
	both := runServer(t, first).ClientURL() + "," + runServer(t, second).ClientURL()
	if err := create(t, both, nats.DontRandomize()); !errors.Is(err, backbone.ErrNoSync) {
		t.Errorf("the first has answered for the second: %v", err)
	}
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

func TestAMonitoringPortThatHangsDoesNotSetThePace(t *testing.T) {
	t.Parallel()
	url, _ := runStock(t, stock(t, true))
	check(t, create(t, url))
	host := backbonetest.Host().String()
	hung, err := net.Listen("tcp", net.JoinHostPort(host, fmt.Sprint(backbone.MonitorPort)))
	check(t, err)
	defer hung.Close()
	client := backbone.NewClient(t.Context(), url+",nats://"+host+":14222")
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute) // half of what a wait for each would take
	defer cancel()
	for i := range 60 {
		_, err := client.Publish(ctx, backbone.Publication{ID: fmt.Sprint(i), Topic: "t"})
		check(t, err)
	}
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

// sendUnchecked publishes without asking whether NATS syncs or has room.
func sendUnchecked(t *testing.T, url, id string, size int) error {
	nc, err := nats.Connect(url, nats.Timeout(time.Minute), nats.NoReconnect())
	check(t, err)
	defer nc.Close()
	js, err := jetstream.New(nc, jetstream.WithDefaultTimeout(time.Minute))
	check(t, err)
	_, err = js.Publish(t.Context(), "fanout.publish", make([]byte, size), jetstream.WithMsgID(id))
	return err
}

func TestAServerDoesNotVouchForWhatItWroteBeforeItSynced(t *testing.T) {
	t.Parallel()
	options := stock(t, true)
	url, stop := runStock(t, options)
	check(t, create(t, url))
	stop()
	options.SyncAlways = false
	_, stop = runStock(t, options)
	check(t, sendUnchecked(t, url, "1", 0))
	stop()
	options.SyncAlways = true
	runStock(t, options)
	ctx, cancel := context.WithTimeout(t.Context(), 25*time.Second) // for which the kernel may hold it
	defer cancel()
	if seqs, err := backbone.NewClient(t.Context(), url).Publish(ctx, backbone.Publication{ID: "1", Topic: "t"}); !errors.Is(err, backbone.ErrNoSync) || !strings.Contains(err.Error(), "before NATS restarted") {
		t.Errorf("a second try, of which the copy was not synced, got %v: %v", seqs, err)
	}
}

// The server may have been killed between its last write and the sync.
func TestARetryAcrossARestartFailsAndIsNotStoredTwice(t *testing.T) {
	t.Parallel()
	options := stock(t, true)
	url, stop := runStock(t, options)
	check(t, create(t, url))
	first := publish(t, backbone.NewClient(t.Context(), url), numbered(1, 2)...)
	stop()
	runStock(t, options)
	client := backbone.NewClient(t.Context(), url)
	_, err := client.Publish(t.Context(), numbered(1, 2)...)
	wantNamed(t, err, "before NATS restarted")
	for range 2 {
		if next := publish(t, client, numbered(3, 3)...); next[0] != first[1]+1 {
			t.Errorf("after %v came %v", first, next)
		}
	}
}

func TestNothingIsSentOnAnOldAnswer(t *testing.T) {
	t.Parallel()
	own := unmonitored(t, true)
	var stopped atomic.Bool
	monitor(t, own, func(net.Conn) {}, func(page string) string {
		return strings.Replace(page, `"sync_always": true`, fmt.Sprintf(`"sync_always": %t`, !stopped.Load()), 1)
	})
	client := backbone.NewClient(t.Context(), own.ClientURL())
	check(t, publishOne(t, client))
	before := head(t, client)
	stopped.Store(true)
	time.Sleep(time.Second) // for which an answer counts
	if err := publishOne(t, client); !errors.Is(err, backbone.ErrNoSync) || head(t, client) != before {
		t.Errorf("the log has gone from %d to %d: %v", before, head(t, client), err)
	}
}
