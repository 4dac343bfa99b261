package endings

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/relayhttp"
	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/labtest"
	"github.com/tidewater/relay/server/lab/test/crowd"
)

// That worker is waiting in Close, and must not count as one.
func TestWhatAGatewaysLastWorkerLeavesGoesWithItsBuckets(t *testing.T) {
	t.Parallel()
	w := &world{Fleet: labtest.Start(t, lab.Options{Gateways: 2, Fronts: 1, Workers: 1, Buckets: 16, EchoOnly: true}), t: t}
	w.MustRelay("drain", "gw2")
	w.MustRelay("undrain", "gw2")
	old := w.startLeaver("at once")
	w.order("buy")
	w.order("buy more")
	w.orderAndReset("sell")
	exited := w.beginExit(old)
	for _, p := range w.MustStatus().Node("gw1").Processes {
		if p.Role == "echo" {
			w.check(syscall.Kill(p.PID, syscall.SIGKILL))
		}
	}
	heard := make(chan string, 6)
	defer w.serveOrders("gw2", heard).Close()
	w.hearOnce("with no drain", heard, map[string]bool{"state, buy": true, "buy more": true, "sell": true})
	w.check(<-exited)
	if status := w.Relay("status").Stdout; !strings.Contains(status, "no worker") {
		t.Errorf("the status hides that gw1 has no worker:\n%s", status)
	}
	w.MustRelay("drain", "gw1")
}

func (w *world) orderAndReset(input string) {
	c := client{tcp: crowd.Dial(w.t, w.Fleet, netip.AddrPortFrom(w.MustStatus().VIP4, transports[0].port))}
	_, err := io.WriteString(c.tcp, input)
	w.check(errors.Join(err, c.awaitAcknowledgement(), c.tcp.SetLinger(0), c.tcp.Close()))
}

func (w *world) serveOrders(gateway string, heard chan<- string) relay.Listener {
	ln := w.listen(gateway, transports[0])
	go relay.Serve(ln, func(c relay.Conn) { //nolint:errcheck // it ends with ln
		input, _ := io.ReadAll(c)
		heard <- string(c.State()) + string(input)
	})
	return ln
}

// It can go to no other worker, so its own must answer it.
func TestAHealthCheckThatMeetsShutdownIsAnswered(t *testing.T) {
	t.Parallel()
	w := &world{Fleet: labtest.Start(t, lab.Options{Gateways: 1, Fronts: 1, Workers: 1, Buckets: 16, EchoOnly: true}), t: t}
	ln, server, closed := w.listen("gw1", transports[0]), &http.Server{}, make(chan struct{})
	server.RegisterOnShutdown(sync.OnceFunc(func() { close(closed) }))
	server.ConnState = func(_ net.Conn, now http.ConnState) {
		if now == http.StateActive {
			go server.Shutdown(context.Background()) //nolint:errcheck // the client shows what came of it
			<-closed
		}
	}
	go relayhttp.Serve(server, ln) //nolint:errcheck // it ends with Shutdown
	listeners := regexp.MustCompile(`"listeners": *2\b`)
	var check net.Conn
	w.check(w.Enter("gw1", func() (err error) {
		check, err = net.Dial("tcp", fmt.Sprint("127.0.0.1:", transports[0].port))
		return err
	}))
	defer check.Close()
	w.await("the worker to link", func() bool { return listeners.MatchString(w.Relay("status", "--json").Stdout) })
	_, err := io.WriteString(check, "GET /health HTTP/1.1\r\nHost: a\r\n\r\n")
	w.check(errors.Join(err, check.SetReadDeadline(time.Now().Add(2*time.Second))))
	if _, err := check.Read(make([]byte, 1)); err != nil {
		t.Errorf("it got no answer: %v", err)
	}
}
