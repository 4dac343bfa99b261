package main

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/examples/tidewater/gateway"
)

// A stuck is a listener whose agent is away for an hour.
type stuck struct{ relay.Listener }

func (stuck) CheckState(func([]byte) error)   {}
func (stuck) AcceptConn() (relay.Conn, error) { return nil, net.ErrClosed }
func (stuck) Close() error                    { return nil }

func (stuck) Retire(ctx context.Context) error {
	select {
	case <-time.After(time.Hour):
	case <-ctx.Done():
	}
	return ctx.Err()
}

func TestAWorkerDoesNotExitWithItsClients(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stopping, stop := context.WithCancel(t.Context())
		stop()
		if err := serve(stopping, new(gateway.Server), []relay.Listener{stuck{}}); err != nil {
			t.Error(err)
		}
	})
}
