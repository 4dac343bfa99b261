package endings

import (
	"fmt"
	"io"
	"net/netip"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/labtest"
	"github.com/tidewater/relay/server/lab/test/crowd"
)

// closeAndExit is a worker that serves one client, leaves the rest in its queue, and never calls Retire.
func closeAndExit(t *testing.T, when string) {
	w := &world{t: t}
	ln, err := relay.Listen("tcp", fmt.Sprint(":", transports[0].port))
	w.check(err)
	fmt.Println("listening")
	c, err := ln.AcceptConn()
	w.check(err)
	switch when {
	case "in a move":
		<-c.Moving()
		fmt.Println("moving")
	case "after Close":
		w.check(ln.Close())
		fmt.Println("closed")
		w.check(c.Handoff([]byte("state, ")))
		_, _ = io.ReadAll(os.Stdin)
		os.Exit(0)
	}
	_, _ = io.ReadAll(os.Stdin)
	w.check(ln.Close())
	w.check(c.Handoff([]byte("state, ")))
	os.Exit(0)
}

func TestAWorkerThatClosesItsListenerAndExitsLosesNoInput(t *testing.T) {
	if when := os.Getenv("RELAY_TEST_EXIT"); when != "" {
		closeAndExit(t, when)
	}
	t.Parallel()
	w := &world{Fleet: labtest.Start(t, lab.Options{Gateways: 2, Fronts: 1, Workers: 1, Buckets: 16, EchoOnly: true}), t: t}
	for _, when := range []string{"before a restart", "before a drain", "in a move"} {
		t.Log(when)
		w.MustRelay("undrain", "gw1")
		w.MustRelay("drain", "gw2")
		w.MustRelay("undrain", "gw2")
		w.exitAndCheck(when)
	}
}

func (w *world) exitAndCheck(when string) {
	const clients = 40
	status, plain := w.MustStatus(), transports[0]
	old := w.startLeaver(when)

	want := map[string]bool{}
	for i := range clients {
		c, input := client{tcp: crowd.Dial(w.t, w.Fleet, netip.AddrPortFrom(status.VIP4, plain.port))}, fmt.Sprint("buy ", i)
		defer c.tcp.Close()
		_, err := io.WriteString(c.tcp, input)
		w.check(err)
		w.check(c.awaitAcknowledgement())
		if i == 0 {
			input = "state, " + input
		}
		if want[input] = true; i%2 == 1 && when == "before a restart" {
			w.check(c.tcp.SetLinger(0))
			w.check(c.tcp.Close())
		} else {
			w.check(c.tcp.CloseWrite())
		}
	}

	heard := make(chan string, 2*clients)
	serve := func(gateway string) relay.Listener {
		ln := w.listen(gateway, plain)
		go relay.Serve(ln, func(c relay.Conn) { //nolint:errcheck // it ends with ln
			input, _ := io.ReadAll(c)
			heard <- string(c.State()) + string(input)
		})
		return ln
	}
	var exited <-chan error
	exit := func() { exited = w.beginExit(old) }
	switch when {
	case "before a restart":
		exit()
		defer serve("gw1").Close()
	case "before a drain":
		exit()
		defer serve("gw2").Close()
		w.MustRelay("drain", "gw1")
	case "in a move": // which a paused agent leaves undecided
		defer serve("gw2").Close()
		drain := w.RelayCommand("drain", "gw1")
		w.check(drain.Start())
		old.says.Scan()
		for _, p := range status.Node("gw1").Processes {
			if p.Role == "agent" {
				w.check(syscall.Kill(p.PID, syscall.SIGSTOP))
				exit()
				w.check(syscall.Kill(p.PID, syscall.SIGCONT))
			}
		}
		w.check(drain.Wait())
	}
	w.hearOnce(when, heard, want)
	w.check(<-exited)
}

func (w *world) hearOnce(when string, heard <-chan string, want map[string]bool) {
	for len(want) > 0 {
		select {
		case got := <-heard:
			if !want[got] {
				w.t.Fatalf("%s: a worker read %q", when, got)
			}
			delete(want, got)
		case <-time.After(patience):
			w.t.Fatalf("%s: nobody read %v", when, want)
		}
	}
}
