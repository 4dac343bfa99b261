// Package gateway serves Tidewater's line protocol on connections that can
// move. docs/reference/tidewater.md describes the protocol.
//
// A connection is parked: it has a goroutine only while its requests are being
// carried out (client.go, requests.go). Replies and messages meet in its outbox,
// which the hub writes to directly. All that is special to moving is in state.go,
// and in one rule: whatever a client waits for, it also waits for Moving, and
// then leaves the request for the target to do.
package gateway

import (
	"bytes"
	"context"
	"strconv"
	"time"

	"github.com/nats-io/nats.go"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/examples/tidewater/auth"
	"github.com/tidewater/relay/fanout"
	"github.com/tidewater/relay/fanout/backbone"
)

// A Server is one worker's share of a gateway.
type Server struct {
	name         string
	auth         *auth.Client
	logins       chan struct{} // one slot per call to auth
	backbone     *backbone.Client
	clock        *backbone.Clock
	hub          *fanout.Hub
	loginTimeout time.Duration
}

// New waits for the backbone, and returns a server that follows it until ctx ends.
func New(ctx context.Context, name, backboneAddr, authAddr string, options ...nats.Option) (*Server, error) {
	s := &Server{
		name:         name,
		loginTimeout: loginTimeout,
		auth:         auth.NewClient(authAddr),
		logins:       make(chan struct{}, auth.MaxCalls),
		backbone:     backbone.NewClient(ctx, backboneAddr, options...),
	}
	var err error
	if s.clock, err = s.backbone.NewClock(ctx); err != nil {
		return nil, err
	}
	s.hub, err = s.backbone.NewHub(ctx, messageLine)
	return s, err
}

func messageLine(m fanout.Message) []byte {
	var space [96]byte
	head := strconv.AppendUint(append(append(append(space[:0], "MSG "...), m.Topic...), ' '), m.Seq, 10)
	return bytes.Join([][]byte{head, {' '}, m.Payload, {'\n'}}, nil)
}

// Serve serves ln's connections, new and moved alike, until ln is closed.
func (s *Server) Serve(ln relay.Listener) error {
	ln.CheckState(checkState)
	return relay.ServeParked(ln, s.open)
}
