package main

import (
	"context"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/tidewater/relay/fanout/backbone"
	"github.com/tidewater/relay/fanout/backbone/backbonetest"
	"github.com/tidewater/relay/relaytest"
)

func TestANewcomerMovesWhileTheLogDoesNotAnswer(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	log := backbonetest.Start(t, backbone.DefaultRetention)
	path, f := backbonetest.NewPath(t, log), relaytest.New(t)
	here, there := f.Listen(), f.Listen()
	go func() { _ = serve(ctx, here, path.Addr()) }()
	go func() { _ = serve(ctx, there, log) }()
	enter := func(at relaytest.Endpoint) *websocket.Conn {
		member, _, err := websocket.Dial(ctx, "ws://"+at.Addr().String()+"/ws", nil) //nolint:bodyclose // Dial owns it
		check(t, err)
		t.Cleanup(func() { _ = member.CloseNow() })
		return member
	}
	enter(here)
	speaker := enter(there)
	path.Hold()
	newcomer := enter(here)
	check(t, speaker.Write(ctx, websocket.MessageText, []byte("hello")))
	for f.Ask(here).MoveTo(there) != nil && ctx.Err() == nil { // its upgrade may have yet to return
	}
	if _, said, err := newcomer.Read(ctx); string(said) != "hello\n" {
		t.Fatalf("it got %q: %v", said, err)
	}
}
