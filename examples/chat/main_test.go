package main

import (
	"bufio"
	"context"
	"fmt"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"
	"golang.org/x/sync/errgroup"

	"github.com/tidewater/relay/fanout/backbone"
	"github.com/tidewater/relay/fanout/backbone/backbonetest"
	"github.com/tidewater/relay/relaytest"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Everybody talks throughout. Each must hear everything once, and all in the same order.
func TestNoBroadcastIsLostInAMove(t *testing.T) {
	const members, moves = 10, 50
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	log := backbonetest.StartAt(t, netip.MustParseAddrPort("127.0.0.1:0"), t.TempDir(), backbone.DefaultRetention)
	defer log.Close()
	f := relaytest.New(t)
	here, there := f.Listen(), f.Listen()
	go func() { _ = serve(ctx, here, log.Addr().String()) }()
	go func() { _ = serve(ctx, there, log.Addr().String()) }()

	var sockets [members]*websocket.Conn
	for i := range sockets {
		var err error
		sockets[i], _, err = websocket.Dial(ctx, "ws://"+here.Addr().String()+"/ws", nil) //nolint:bodyclose // Dial owns it
		check(t, err)
		defer func() { _ = sockets[i].CloseNow() }()
	}
	var talking errgroup.Group
	var over atomic.Bool
	var heard [members][]string
	for i, socket := range sockets {
		talking.Go(func() (err error) {
			heard[i], err = talk(ctx, socket, i, members, &over)
			return err
		})
	}
	for range moves {
		time.Sleep(5 * time.Millisecond)
		f.Move(here, there)
		here, there = there, here
	}
	over.Store(true)
	check(t, talking.Wait())
	for i := range heard {
		if !slices.Equal(heard[i], heard[0]) {
			t.Errorf("member %d heard another order", i)
		}
	}
	t.Logf("each heard %d messages", len(heard[0]))
}

// talk says "ME N" whenever it has heard its last, and "ME -1" at the end. It listens until all have ended.
func talk(ctx context.Context, socket *websocket.Conn, me, members int, over *atomic.Bool) (heard []string, err error) {
	say := func(n int) error { return socket.Write(ctx, websocket.MessageText, fmt.Append(nil, me, n)) }
	lines, next := bufio.NewScanner(websocket.NetConn(ctx, socket, websocket.MessageText)), make([]int, members)
	for err = say(0); err == nil && members > 0 && lines.Scan(); {
		heard = append(heard, lines.Text())
		var who, n int
		switch _, err = fmt.Sscan(lines.Text(), &who, &n); {
		case err != nil:
		case n == -1:
			members--
		case n != next[who]:
			err = fmt.Errorf("member %d got message %d of %d, and expected %d", me, n, who, next[who])
		case who == me && over.Load():
			err = say(-1)
		case who == me:
			err = say(n + 1)
		}
		next[who]++
	}
	if err == nil && members > 0 {
		err = fmt.Errorf("member %d was cut off: %w", me, lines.Err())
	}
	return heard, err
}
