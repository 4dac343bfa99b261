package e2e

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"testing"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/internal/layer"
	"github.com/tidewater/relay/server/lab/test/crowd"
)

func TestADrainLearnsOfALossThoughItsTargetsAgentWasAway(t *testing.T) {
	f := startOnOne(t)
	arrived := make(chan relay.Conn, 1)
	f.listenOn("gw1", answerLines(func(c relay.Conn, line []byte) { _, _ = c.Write(line) }))
	f.listenOn("gw2", func(ln relay.Listener) {
		if c, err := ln.AcceptConn(); err == nil {
			arrived <- c
		}
	})
	f.talk(1, "", "x\n")
	// A client that cannot move keeps the drain from ending before the loss.
	pinned := make(chan struct{})
	service := netip.AddrPortFrom(f.MustStatus().VIP4, appPort+1)
	for _, gateway := range []string{"gw1", "gw2"} {
		f.serveAt(gateway, service.String(), func(c relay.Conn) { c.Pin("a test"); close(pinned); _, _ = io.Copy(io.Discard, c) })
	}
	last := crowd.Dial(t, f.Fleet, service)
	<-pinned

	done := make(chan struct{})
	go func() {
		defer close(done)
		f.fails(1, words("drain gw1"), "as they arrived on gw2")
	}()
	select {
	case <-done:
	case c := <-arrived:
		f.MustRelay("lab", "fault", "kill-agent", "gw2")
		layer.Base(c).Abandon(errors.New("unknown state"))
		f.MustRelay("lab", "fault", "restart-agent", "gw2")
		_, _ = c.Close(), last.Close()
		<-done
	}
}

func (f fleet) serveAt(gateway, address string, handle func(relay.Conn)) (ln relay.Listener) {
	socket, before := must(f.AgentSocket(gateway)), f.gateway(gateway).Listeners
	check(f.t, f.Enter(gateway, func() (err error) {
		ln, err = relay.ListenConfig{Agent: socket, Logger: slog.New(slog.DiscardHandler)}.Listen("tcp", address)
		return err
	}))
	f.t.Cleanup(func() { ln.Close() })
	go func() { _ = relay.Serve(ln, handle) }()
	eventually(f.t, "the worker linked", func() bool { return f.gateway(gateway).Listeners > before })
	return ln
}

func TestTwoServicesOnAPortKeepTheirOwnClients(t *testing.T) {
	f := startOnOne(t)
	service := netip.AddrPortFrom(f.MustStatus().VIP4, appPort)
	addresses := map[byte]string{'w': fmt.Sprint(":", appPort), 'b': service.String()}
	start := func(gateway string, name byte) relay.Listener {
		return f.serveAt(gateway, addresses[name], func(c relay.Conn) {
			_, err := c.Read(make([]byte, 1))
			for ; err == nil; _, err = c.Read(make([]byte, 1)) {
				_, _ = c.Write([]byte{name})
			}
			if errors.Is(err, relay.ErrMoving) {
				_ = c.Handoff(nil)
			}
		})
	}
	clients := map[byte]net.Conn{}
	expectOwnAnswers := func() {
		t.Helper()
		for name, c := range clients {
			answer := make([]byte, 1)
			must(c.Write(answer))
			if must(c.Read(answer)); answer[0] != name {
				t.Fatalf("a client of %s was answered by %s", addresses[name], addresses[answer[0]])
			}
		}
	}
	others := f.gateway("gw1").Listeners
	var old []relay.Listener
	for _, name := range []byte("wb") {
		old = append(old, start("gw1", name))
		clients[name] = crowd.Dial(t, f.Fleet, service)
		expectOwnAnswers()
	}

	over, cancel := context.WithCancel(t.Context())
	cancel()
	for _, ln := range old {
		_ = ln.Retire(over)
	}
	f.MustRelay("lab", "fault", "kill-agent", "gw1")
	f.MustRelay("lab", "fault", "restart-agent", "gw1")
	eventually(t, "the workers linked again", func() bool { g := f.gateway("gw1"); return g.Connections == 2 && g.Listeners == others })
	for i, name := range []byte("wb") {
		start("gw1", name)
		start("gw2", name)
		eventually(t, "the old worker retired", func() bool { return old[i].Retire(over) == nil })
		expectOwnAnswers()
	}
	f.MustRelay("drain", "gw1")
	expectOwnAnswers()
}
