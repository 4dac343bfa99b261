package layer

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/internal/layer/layertest"
)

// A counted connection notes whether its protocol could have closed it before the drain heard of that.
type counted struct {
	Foreign
	handshake chan context.Context
	inTime    bool
}

func (c *counted) GiveUp() { c.inTime = (<-c.handshake).Err() == nil }

// crypto/tls closes the connection as soon as its context ends, and a closed one can tell the agent nothing.
func TestADrainCountsAHandshakeBeforeItsProtocolHearsOfTheEnd(t *testing.T) {
	conn, overdue := &counted{Foreign: Foreign{layertest.NewListener().Dial().Server()}, handshake: make(chan context.Context, 1)}, make(chan struct{})
	l := &listener{stall: time.Hour, closing: t.Context(), protocol: Protocol{
		Timeout: time.Hour, Logger: slog.New(slog.DiscardHandler),
		Handshake: func(ctx context.Context, _ relay.Conn) (relay.Conn, error) {
			conn.handshake <- ctx
			close(overdue)
			<-ctx.Done()
			return nil, ctx.Err()
		},
	}}
	if l.handshake(conn, nil, overdue, l.protocol.Handshake) != nil || !conn.inTime {
		t.Errorf("it was counted in time: %v", conn.inTime)
	}
}
