package backbone_test

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nats-io/nats-server/v2/server"
	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"

	"github.com/tidewater/relay/fanout/backbone"
	"github.com/tidewater/relay/fanout/backbone/backbonetest"
)

// runThree starts a cluster, whose members change has seen.
func runThree(t *testing.T, change func(i int, o *server.Options)) (members []*server.Server) {
	all := []*server.Options{stock(t, true), stock(t, true), stock(t, true)}
	for i, o := range all {
		o.Cluster = server.ClusterOpts{Name: "test", Host: o.Host, Port: 16222}
		o.Routes = server.RoutesFromStr(fmt.Sprintf("nats://%s:16222,nats://%s:16222", all[0].Host, all[1].Host))
		change(i, o)
		members = append(members, runServer(t, o))
	}
	await(t, "the cluster", func() bool {
		return len(members[0].JetStreamClusterPeers())+len(members[1].JetStreamClusterPeers())+len(members[2].JetStreamClusterPeers()) == 3
	})
	return members
}

// replicate sets the log up, and returns how many replicas it has once they are all current.
func replicate(t *testing.T, url string, replicas int) (has int) {
	nc, err := backbone.Connect(t.Context(), url)
	check(t, err)
	defer nc.Close()
	js, err := nc.JetStream()
	check(t, err)
	await(t, "the stream", func() bool { return backbone.CreateStream(t.Context(), nc, 1<<20, replicas) == nil })
	await(t, "its replicas", func() bool {
		info, err := js.StreamInfo("fanout")
		if err != nil {
			return false
		}
		has = 1
		for _, peer := range info.Cluster.Replicas {
			if peer.Current {
				has++
			}
		}
		return has == info.Config.Replicas
	})
	return has
}

func TestAPublisherNeedsAMajorityOfTheReplicasThatThereAreNow(t *testing.T) {
	t.Parallel()
	members := runThree(t, func(_ int, o *server.Options) { o.HTTPPort = 0 })
	var silent [3]atomic.Bool
	for i, member := range members {
		monitor(t, member, func(net.Conn) {}, func(page string) string {
			if silent[i].Load() {
				return ""
			}
			return page
		})
	}
	url := members[0].ClientURL()
	replicate(t, url, 1)
	client := backbone.NewClient(t.Context(), url)
	check(t, publishOne(t, client))
	replicate(t, url, 3)
	if has := replicate(t, url, 0); has != 3 {
		t.Fatalf("a router that was not told how many has left %d replicas", has)
	}
	for proving := range silent {
		for i := range silent {
			silent[i].Store(i != proving)
		}
		unconfirmed(t, client)
	}
	silent[0].Store(false)
	check(t, publishOne(t, client))
	if err := backbone.NewClient(t.Context(), url).Check(t.Context()); !errors.Is(err, backbone.ErrNoSync) {
		t.Errorf("a start, with a replica that is up and cannot be asked: %v", err)
	}
	silent[1].Store(false)

	client = backbone.NewClient(t.Context(), url)
	check(t, publishOne(t, client))
	change(t, url, func(c *jetstream.StreamConfig) { c.Replicas = 1 })
	replicate(t, url, 1)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := client.Publish(ctx, numbered(1, 1)...)
	check(t, err)
}

func TestAServerIsFoundByAPortThatIsNotItsUsualOne(t *testing.T) {
	t.Parallel()
	for name, reach := range map[string]func(*server.Options){
		"forwarded": func(o *server.Options) { o.HTTPPort = 18223 },
		"WebSocket": func(o *server.Options) { o.Websocket = server.WebsocketOpts{Host: o.Host, Port: 14223, NoTLS: true} },
	} {
		good, _ := runStock(t, stock(t, true))
		other := stock(t, false)
		reach(other)
		runStock(t, other)
		if err := create(t, good+",nats://"+other.Host+":14223", nats.DontRandomize()); !errors.Is(err, backbone.ErrNoSync) {
			t.Errorf("%s: it has not been asked: %v", name, err)
		}
	}
}

// A cluster advertises every address of its hosts, whatever their certificates have.
func TestAnAddressThatFailsItsCertificateIsNotAskedAtEachCall(t *testing.T) {
	t.Parallel()
	var asked atomic.Int32
	other := httptest.NewUnstartedServer(nil)
	other.Listener.Close()
	host := backbonetest.Host().String()
	var err error
	other.Listener, err = net.Listen("tcp", net.JoinHostPort(host, fmt.Sprint(backbone.MonitorPort)))
	check(t, err)
	other.Config.ErrorLog = log.New(io.Discard, "", 0)
	other.TLS = &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) { asked.Add(1); return nil, nil }}
	other.StartTLS()
	defer other.Close()

	own := stock(t, true)
	public, private, _ := ed25519.GenerateKey(nil)
	template := &x509.Certificate{IPAddresses: []net.IP{net.ParseIP(own.Host)}, NotAfter: time.Now().Add(time.Hour)}
	der, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
	check(t, err)
	certificate, err := x509.ParseCertificate(der)
	check(t, err)
	own.TLS, own.TLSConfig, own.TLSTimeout = true, &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: private}}}, 60
	runStock(t, own)
	roots := x509.NewCertPool()
	roots.AddCert(certificate)
	url, secure := "tls://"+own.Host+":14222", nats.Secure(&tls.Config{RootCAs: roots})
	check(t, create(t, url, secure))
	client := backbone.NewClient(t.Context(), url+",tls://"+host+":14222", secure)
	const calls = 200
	for range calls {
		check(t, publishOne(t, client))
	}
	if n := asked.Load(); n == 0 || n > calls/2 {
		t.Errorf("it was asked %d times", n)
	}
}

func TestARouterWaitsForItsClusterToHaveALeader(t *testing.T) {
	t.Parallel()
	options := stock(t, true)
	options.JetStream = false
	url, _ := runStock(t, options)
	nc, err := backbone.Connect(t.Context(), url)
	check(t, err)
	var questions int
	_, err = nc.Subscribe("$JS.API.STREAM.INFO.fanout", func(m *nats.Msg) {
		if m.Reply == "" {
			return
		} else if questions++; questions == 2 { // the first is dropped
			_ = m.Respond([]byte(`{"error":{"code":503,"err_code":10008}}`))
		} else if questions > 2 {
			_ = m.Respond([]byte(`{"config":{"name":"fanout","max_age":1}}`))
		}
	})
	check(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	wantNamed(t, backbone.CreateStream(ctx, nc, 1<<20, 1), "max_age")
}

func TestAClusterThatHasRestartedConfirmsOnlyWhatItHasWrittenSince(t *testing.T) {
	t.Parallel()
	var all []*server.Options
	members := runThree(t, func(_ int, o *server.Options) { all = append(all, o) })
	url := members[0].ClientURL()
	replicate(t, url, 3)
	client, unchecked := backbone.NewClient(t.Context(), url), backbone.Publication{ID: "unchecked", Topic: "t"}
	first := publish(t, client, numbered(1, 2)...)
	await(t, "a leader", func() bool { return sendUnchecked(t, url, unchecked.ID, 0) == nil })
	for _, member := range members {
		member.Shutdown()
		member.WaitForShutdown()
	}
	for _, options := range all {
		runServer(t, options)
	}
	client = backbone.NewClient(t.Context(), url)
	if next := publish(t, client, numbered(3, 3)...); next[0] != first[1]+2 {
		t.Errorf("after %v and one more came %v", first, next)
	}
	for _, old := range append(numbered(1, 2), unchecked) {
		_, err := client.Publish(t.Context(), old)
		wantNamed(t, err, "before NATS restarted")
	}
}
