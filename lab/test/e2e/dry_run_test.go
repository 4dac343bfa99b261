package e2e

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/relayhttp"
)

// expectBlockers runs a dry run of gw1, which must name each of blockers and no other.
func (f fleet) expectBlockers(blockers ...string) {
	f.t.Helper()
	r := f.Relay("drain", "gw1", "--dry-run")
	named := r.Code == min(len(blockers), 1) && strings.Count(r.Stdout, "blocker: ") == len(blockers)
	for _, b := range blockers {
		named = named && strings.Contains(r.Stdout, b)
	}
	if !named {
		f.t.Errorf("the dry run exited %d, and did not name just %q: %s%s", r.Code, blockers, r.Stdout, r.Stderr)
	}
}

func (f fleet) expectTrouble(phrase string) {
	f.t.Helper()
	if g := f.gateway("gw1"); !strings.Contains(g.Trouble, phrase) {
		f.t.Errorf("its status does not say %q: %+v", phrase, g)
	}
}

func TestADryRunNamesTheConnectionsThatAServerKeeps(t *testing.T) {
	f := startOnOne(t)
	entered := make(chan struct{}, 3)
	for _, gateway := range []string{"gw1", "gw2"} {
		f.listenOn(gateway, func(ln relay.Listener) {
			server := &http.Server{Protocols: new(http.Protocols), Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				switch r.URL.Path {
				case "/hijack":
					c, _, _ := http.NewResponseController(w).Hijack()
					defer c.Close()
					_, _ = io.WriteString(c, "hello")
					entered <- struct{}{}
					_, _ = io.Copy(io.Discard, c)
				case "/endless":
					entered <- struct{}{}
					<-r.Context().Done()
				}
			})}
			server.Protocols.SetHTTP1(true)
			server.Protocols.SetUnencryptedHTTP2(true)
			_ = relayhttp.Serve(server, ln)
		})
	}
	send := func(request string) net.Conn {
		c := f.dialApp(0, net.Dialer{})
		must(io.WriteString(c, request))
		return c
	}
	must(send("GET / HTTP/1.1\r\nHost: a\r\n\r\n").Read(make([]byte, 1)))
	f.expectBlockers()

	kept := []net.Conn{
		send("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\x00\x00\x00\x04\x00\x00\x00\x00\x00"),
		send("GET /hijack HTTP/1.1\r\nHost: a\r\n\r\n"),
		send("GET /endless HTTP/1.1\r\nHost: a\r\n\r\n"),
	}
	must(kept[0].Read(make([]byte, 1)))
	<-entered
	<-entered
	f.expectBlockers("1 connections cannot move: it uses HTTP/2", "1 connections cannot move: a handler has hijacked it", "1 connections cannot move: the server on port 7150 has kept")
	f.fails(1, words("drain gw1 --within 3s"))
	f.expectTrouble("its drain has stopped: it was not done within 3s: 1 stragglers remain (a handler has hijacked it")

	f.MustRelay("drain", "gw1", "--detach")
	eventually(t, "status said why it waits", func() bool { return strings.Contains(f.gateway("gw1").Trouble, "its drain is waiting: ") })
	for _, c := range kept {
		c.Close()
	}
	f.MustRelay("drain", "gw1")
	if g := f.gateway("gw1"); g.Trouble != "" {
		t.Errorf("once it is drained: %+v", g)
	}
}

func TestConnectionsOnAnOpenPortAreCountedAndNamed(t *testing.T) {
	f := startOnOne(t, appPort)
	ln := f.listenOnBoth()
	for family := range 2 {
		f.dialApp(family, net.Dialer{})
		f.acceptAs(alice, ln)
	}
	eventually(t, "status counted them", func() bool { return f.status().Gateways[0].Connections == 2 })
	f.expectBlockers("gw1 has 2 connections in " + fmt.Sprint(f.gateway("gw1").Buckets) + " buckets.\nThey could go to gw2.\nblocker: no worker answers for 2 sockets on port 7150")
}

func TestADryRunPassesAnIdleHTTP2ConnectionThatTheDrainEnds(t *testing.T) {
	f := startOnOne(t)
	protocols := new(http.Protocols)
	protocols.SetUnencryptedHTTP2(true)
	for _, gateway := range []string{"gw1", "gw2"} {
		f.listenOn(gateway, func(ln relay.Listener) {
			_ = relayhttp.Serve(&http.Server{Protocols: protocols, Handler: http.NotFoundHandler()}, ln, relayhttp.WithGoAway())
		})
	}
	conn := f.dialApp(0, net.Dialer{})
	dial := func(context.Context, string, string) (net.Conn, error) { return conn, nil }
	client := http.Client{Transport: &http.Transport{Protocols: protocols, DialContext: dial}}
	answer, err := client.Get("http://a/")
	check(t, err)
	check(t, answer.Body.Close())

	r := f.Relay("drain", "gw1", "--dry-run")
	if f.MustRelay("drain", "gw1"); r.Code != 0 {
		t.Errorf("the drain succeeded, though its dry run said: %s", r.Stdout)
	}
}

func TestADryRunNamesAWorkerThatIsPaused(t *testing.T) {
	f := startOnOne(t)
	f.signalEcho("gw1", syscall.SIGSTOP)
	f.expectBlockers("worker 7000/pid-", "does not answer the agent") // it has two
	f.signalEcho("gw1", syscall.SIGCONT)
	f.expectBlockers()
}

func TestADryRunOutlastsLongPollsAndBriefPins(t *testing.T) {
	f := startOnOne(t)
	entered := make(chan struct{}, 2)
	for _, gateway := range []string{"gw1", "gw2"} {
		f.listenOn(gateway, func(ln relay.Listener) {
			_ = relayhttp.Serve(&http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Path == "/hijack" {
					c, _, _ := http.NewResponseController(w).Hijack()
					defer c.Close()
					_, _ = io.WriteString(c, "hello")
				}
				entered <- struct{}{}
				time.Sleep(must(time.ParseDuration(r.URL.RawQuery)))
			})}, ln)
		})
	}
	for _, path := range []string{"/poll?8s", "/hijack?1s"} {
		must(fmt.Fprintf(f.dialApp(0, net.Dialer{}), "GET %s HTTP/1.1\r\nHost: a\r\n\r\n", path))
		<-entered
	}
	f.expectBlockers()
	f.MustRelay("drain", "gw1")
}
