// Package join is what an agent and a front's daemon do first after a boot, before they load anything.
package join

import (
	"context"
	"fmt"
	"log/slog"
	"net/netip"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/control/wire"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// askTimeout outlasts the time that an agent may take over a probe.
const askTimeout = 3 * time.Second

// Await returns the fleet's layout as soon as the store has one, unless this build cannot work with that fleet.
func Await(ctx context.Context, s *store.Store, id *pki.Identity, self netip.Addr, log *slog.Logger) (steering.Layout, error) {
	layout, err := s.AwaitLayout(ctx, log)
	if err != nil {
		return layout, err
	}
	var m fleet.Members
	if err = store.Retry(ctx, func() error { m, err = s.Members(ctx); return err }); err != nil || m.Versions.Wire > 1 {
		return layout, err
	}
	return layout, refuseFirstRelease(ctx, m, id, self)
}

// refuseFirstRelease fails if a daemon of 0.1.0 answers. That gives the same versions as the
// release after it, so it is known by what it lacks. A record alone proves nothing: its daemon may be gone.
func refuseFirstRelease(ctx context.Context, m fleet.Members, id *pki.Identity, self netip.Addr) error {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	agents, fronts := wire.NewPool(id.Client, nil), wire.NewFrontPool(id.Client, nil)
	defer agents.Close()
	defer fronts.Close()
	refusal := func(daemon string) error {
		return fmt.Errorf("%s runs Relay 0.1.0, which this build cannot work with: "+
			"put the release in between on every node first, this one too; see upgrading.md", daemon)
	}
	asking, ctx := errgroup.WithContext(ctx)
	for _, g := range m.Gateways {
		asking.Go(func() error {
			return agents.Call(g.Addr, func(c grpc.ClientConnInterface) error {
				if s, err := wire.NewAgentClient(c).Probe(ctx, &wire.ProbeRequest{}); err == nil && s.Fitness == nil {
					return refusal("the agent of " + g.Name)
				}
				return nil
			})
		})
	}
	for _, f := range m.Fronts {
		if f.Addr != self && f.ClaimKey == [16]byte{} {
			asking.Go(func() error {
				if s, err := fronts.FrontStatus(ctx, f.Addr); err == nil && s.GetBuild().GetNewest().GetWire() <= 1 {
					return refusal("the front " + f.Name)
				}
				return nil
			})
		}
	}
	return asking.Wait()
}
