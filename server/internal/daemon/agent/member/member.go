// Package member keeps a gateway's place in the fleet: its records in the store, what it knows of the other
// members, and what the next agent on this host needs to carry on. It decides nothing. [failover.Member] does that,
// in the agent's loop.
//
//	Loop ── requests ──> Publisher ──> store ── news ──> Membership, Memory, the gate and the Loop
package member

import (
	"context"
	"log/slog"
	"net/netip"
	"time"

	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/daemon/agent/host"
)

// Config names the gateway. Its fields are as in the agent's Config.
type Config struct {
	Name     string
	Zone     string
	Addr     netip.Addr
	StateDir string
	Store    store.Ordinary
	Log      *slog.Logger
}

// A Loop is the goroutine that owns the [failover.Member]. Any other may call it. Once it has stopped, its answers are zero.
type Loop interface {
	Step(failover.Input)
	Next() Next
	// HasWitness reports whether a client can answer the gate's challenges.
	HasWitness() bool
	// ReachesSuccessors says whether the store may give this gateway a lease while no front hears it.
	ReachesSuccessors(bool)
	// ReviewAdmission follows a change of the gateway's mode.
	ReviewAdmission()
}

// Next is what the Loop wants of the store now.
type Next struct {
	Request     failover.Request // or nil
	AtRest      bool
	CommittedAt time.Time // with a Write, the oldest commit since the last
}

// RestingTick is how often an agent wakes while no deadline is running.
const RestingTick = 250 * time.Millisecond

// LookEvery is for the jobs that wait for something which sends no event.
func LookEvery(atRest bool) time.Duration {
	if atRest {
		return RestingTick
	}
	return 100 * time.Millisecond
}

// Jobs returns what must run beside [Publisher.Run], each in a goroutine of its own.
func (p *Publisher) Jobs(h *host.Host, resetter *failover.Resetter) []func(context.Context) {
	return []func(context.Context){
		p.memory.keepPinned, p.planner.Run, p.followMembers, p.speakForHolders, p.speakForItself, p.offerWitnesses,
		reach{p.name, p.members, h.Ping, p.loop}.watch,
		func(ctx context.Context) { p.resetWaiters(ctx, resetter) },
		func(ctx context.Context) {
			p.store.AwaitName(ctx, p.name, p.self.Addr)
			p.store.StayPresent(ctx, p.name)
		},
	}
}
