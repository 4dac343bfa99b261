package store

import (
	"context"
	"log/slog"
	"net/netip"

	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// Ordinary is all that an agent may ask of the store, unless it is planning. Thousands do, so nothing
// here reads another gateway's holdings in bulk, and the members are sent whole only once to each connection.
// Whatever needs a census belongs in a planner.
type Ordinary interface {
	Reachable() bool
	Ping(context.Context) bool
	AwaitLayout(context.Context, *slog.Logger) (steering.Layout, error)
	Heed(fleet.Members)

	// What it remembers.
	Remind(ctx context.Context, m Memory, highest func() steering.Epoch) (Generation, error)
	RemindAfterBoot(ctx context.Context, m Memory, own fleet.Members, outdated func()) error

	// Its own records.
	Join(context.Context, JoinRequest) (*Registration, error)
	AwaitName(ctx context.Context, name string, addr netip.Addr)
	StayPresent(ctx context.Context, name string)
	SetWitnessed(ctx context.Context, g fleet.Gateway, can bool) error
	AwaitSteering(ctx context.Context, emptied netip.Addr, leaves ...steering.Commit) (unheard []fleet.Front, err error)

	// The other members.
	FollowMembers(context.Context, Follower)
	Members(context.Context) (fleet.Members, error)
	SawSign(context.Context, fleet.Gateway, failover.Sign) error
	Sighted(ctx context.Context, gateway, by string) error
}
