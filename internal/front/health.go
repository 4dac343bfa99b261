package front

import (
	"context"
	"net"
	"sync/atomic"

	"github.com/tidewater/relay/internal/pki"
	"github.com/tidewater/relay/internal/wire"
)

// health is what the router is told. It is served from the start, so that a
// daemon that is only waiting for the store does not look dead.
type health struct {
	wire.UnimplementedFrontServer
	ready, deaf      atomic.Bool
	applied, changed atomic.Int64
}

func (h *health) Health(context.Context, *wire.Empty) (*wire.FrontHealth, error) {
	return &wire.FrontHealth{Ready: h.ready.Load(), Deaf: h.deaf.Load(), Applied: h.applied.Load(), Changed: h.changed.Load()}, nil
}

func (h *health) serve(ctx context.Context, ln net.Listener, id *pki.Identity) error {
	s := wire.NewServer(id.Server())
	wire.RegisterFrontServer(s, h)
	defer context.AfterFunc(ctx, s.Stop)()
	if err := s.Serve(ln); ctx.Err() == nil {
		return err
	}
	return ctx.Err()
}
