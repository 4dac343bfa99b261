package main

import (
	"bufio"
	"context"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/tidewater/relay/fanout/backbone"
	"github.com/tidewater/relay/fanout/backbone/backbonetest"
	"github.com/tidewater/relay/relayhttp"
	"github.com/tidewater/relay/relaytest"
)

func TestLinesOutlastAnOutageOfTheLog(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	path := backbonetest.NewPath(t, backbonetest.Start(t, backbone.DefaultRetention))
	r, err := newRoom(ctx, path.Addr())
	check(t, err)
	r.patience = 500 * time.Millisecond
	ln := r.upgrader.Listener(relaytest.New(t).Listen())
	go func() { _ = relayhttp.Serve(&http.Server{Handler: http.HandlerFunc(r.enter)}, ln) }()
	member, _, err := websocket.Dial(ctx, "ws://"+ln.Addr().String(), nil) //nolint:bodyclose // Dial owns it
	check(t, err)
	defer func() { _ = member.CloseNow() }()

	const said = 10
	path.Hold()
	for n := range said {
		check(t, member.Write(ctx, websocket.MessageText, fmt.Append(nil, n)))
	}
	time.Sleep(3 * r.patience) // the outage
	path.Break()
	lines := bufio.NewScanner(websocket.NetConn(ctx, member, websocket.MessageText))
	for n := range said {
		if !lines.Scan() || lines.Text() != fmt.Sprint(n) {
			t.Fatalf("line %d is %q: %v", n, lines.Text(), lines.Err())
		}
	}
}
