package main

import (
	"bufio"
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/fanout/backbone"
	"github.com/tidewater/relay/fanout/backbone/backbonetest"
	"github.com/tidewater/relay/relaytest"
)

func TestASpeakerMovesWhileTheLogDoesNotAnswer(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	log := backbonetest.Start(t, backbone.DefaultRetention)
	path, f := backbonetest.NewPath(t, log), relaytest.New(t)
	here, there := f.Listen(), f.Listen()
	enter := func(ln relay.Listener, log string) *websocket.Conn {
		go func() { _ = serve(ctx, ln, log) }()
		member, _, err := websocket.Dial(ctx, "ws://"+ln.Addr().String()+"/ws", nil) //nolint:bodyclose // Dial owns it
		check(t, err)
		t.Cleanup(func() { _ = member.CloseNow() })
		return member
	}
	speaker := enter(here, path.Addr())
	lines := bufio.NewScanner(websocket.NetConn(ctx, enter(there, log), websocket.MessageText))
	say := func(n int) {
		check(t, speaker.Write(ctx, websocket.MessageText, fmt.Append(nil, n)))
		if !lines.Scan() || lines.Text() != fmt.Sprint(n) {
			t.Fatalf("line %d is %q: %v", n, lines.Text(), lines.Err())
		}
	}
	path.Hold() // only its answers
	say(0)
	f.Move(here, there)
	say(1)
}
