package main

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/tidewater/relay/fanout/backbone"
	"github.com/tidewater/relay/fanout/backbone/backbonetest"
	"github.com/tidewater/relay/relaytest"
)

// The echo of its first line draws a reset, and the next cannot be written.
func TestTheLastLinesOfAMemberWhoLeavesAreHeard(t *testing.T) {
	const said = 200
	ctx, cancel := context.WithTimeout(t.Context(), 90*time.Second)
	defer cancel()
	log := backbonetest.StartAt(t, netip.MustParseAddrPort("127.0.0.1:0"), t.TempDir(), backbone.DefaultRetention)
	defer log.Close()
	ln := relaytest.New(t).Listen()
	go func() { _ = serve(ctx, ln, log.Addr().String()) }()
	stayer, _, err := websocket.Dial(ctx, "ws://"+ln.Addr().String()+"/ws", nil) //nolint:bodyclose // Dial owns it
	check(t, err)
	defer func() { _ = stayer.CloseNow() }()

	leaver, err := net.Dial("tcp", ln.Addr().String())
	check(t, err)
	_, err = fmt.Fprint(leaver, "GET /ws HTTP/1.1\r\nHost: chat\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n",
		"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n\r\n")
	check(t, err)
	_, err = http.ReadResponse(bufio.NewReader(leaver), nil) //nolint:bodyclose // a 101 has none
	check(t, err)
	_, err = leaver.Write(bytes.Repeat([]byte("\x81\x85\x00\x00\x00\x00hello"), said)) // in one segment
	check(t, err)
	check(t, leaver.Close())

	lines := bufio.NewScanner(websocket.NetConn(ctx, stayer, websocket.MessageText))
	for heard := range said {
		if !lines.Scan() {
			t.Fatalf("the room heard %d lines of %d", heard, said)
		}
	}
}
