package endings

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/relayhttp"
	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/labtest"
	"github.com/tidewater/relay/server/lab/test/crowd"
)

// The agent speaks for that worker, but must not take itself for one.
func TestWhatAGatewaysLastWorkerLeavesGoesWithItsBuckets(t *testing.T) {
	t.Parallel()
	w := &world{Fleet: labtest.Start(t, lab.Options{Gateways: 2, Fronts: 1, Workers: 1, Buckets: 16, EchoOnly: true}), t: t}
	w.MustRelay("drain", "gw2")
	w.MustRelay("undrain", "gw2")
	old := w.startLeaver("at once")
	w.order("buy")
	w.order("buy more")
	w.orderAndReset("sell")
	w.check(old.exit())
	for _, p := range w.MustStatus().Node("gw1").Processes {
		if p.Role == "echo" {
			w.check(syscall.Kill(p.PID, syscall.SIGKILL))
		}
	}
	heard := make(chan string, 6)
	defer w.serveOrders("gw2", heard).Close()
	w.hearOnce("with no drain", heard, map[string]bool{"state, buy": true, "buy more": true})
	if status := w.Relay("status").Stdout; !strings.Contains(status, "no worker") {
		t.Errorf("the status hides that gw1 has no worker:\n%s", status)
	}

	t.Log("draining, with a connection that can go to no other host")
	drain := w.RelayCommand("drain", "gw1")
	out, err := drain.StdoutPipe()
	drain.Stderr = drain.Stdout
	w.check(errors.Join(err, drain.Start()))
	says, named := bufio.NewScanner(io.TeeReader(out, t.Output())), false
	for !named && says.Scan() {
		named = strings.Contains(says.Text(), fmt.Sprintf("in process %d, which has exited", old.Process.Pid))
	}
	if !named {
		t.Fatal("the drain did not say that the agent keeps it")
	}
	defer w.serveOrders("gw1", heard).Close()
	w.hearOnce("in a drain", heard, map[string]bool{"sell": true})
	_, _ = io.Copy(t.Output(), out)
	w.check(drain.Wait())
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

// It can go to no other worker, so it must not be handed off.
func TestAHealthCheckThatMeetsShutdownIsAnsweredOrClosed(t *testing.T) {
	t.Parallel()
	w := &world{Fleet: labtest.Start(t, lab.Options{Gateways: 1, Fronts: 1, Workers: 1, Buckets: 16, EchoOnly: true}), t: t}
	ln, server, closed := w.listen("gw1", transports[0]), &http.Server{}, make(chan struct{})
	server.RegisterOnShutdown(func() { close(closed) })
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
	if _, err := check.Read(make([]byte, 1)); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("it is still waiting")
	}
	_ = relay.Serve(ln, func(relay.Conn) {}) // which takes it back
}
