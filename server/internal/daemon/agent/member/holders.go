package member

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/daemon/agent/host"
	"github.com/tidewater/relay/server/internal/kernel/tick"
)

// A successor looks at its gate this often: seldom, unless something is about to happen.
const seldom, often = time.Second, 50 * time.Millisecond

// resetWaiters tells the clients that this gateway has seen, as a successor, that theirs is dead.
func (p *Publisher) resetWaiters(ctx context.Context, resetter *failover.Resetter) {
	var seen *fleet.Members
	for pause := seldom; p.members.Await(ctx, seen, pause); {
		began := host.Now()
		waiters, err := p.gate.Waiters()
		seen = p.members.All() // after those, so that it has any death which ended their buckets' quiet
		resetter.See(*seen)
		due := resetter.Due(began, waiters)
		if err := errors.Join(err, p.gate.Reset(due)); err != nil {
			p.log.Error("could not reset a dead gateway's clients; each is reset when it next sends", "error", err)
		}
		if pause = seldom; due.More {
			pause = max(often, min(2*(host.Now()-began), failover.Round)) // a bucket may stay quiet for long
		}
	}
}

// speakForHolders tells the store of unheard gateways that this one, as their
// successor or the owner of their stragglers' buckets, sees serving their clients. That puts their deaths off.
func (p *Publisher) speakForHolders(ctx context.Context) {
	seen := new(fleet.Members)
	for pause := seldom; p.members.Await(ctx, seen, pause); {
		before := seen
		seen = p.members.All()
		signs, err := p.gate.Signs()
		if err != nil {
			p.log.Error("could not read which holders are serving", "error", err)
		}
		for addr, sign := range signs {
			// A straggler gives signs all the time. Those from before the mark may be from before a crash.
			was, _ := before.At(addr)
			if g, _ := seen.At(addr); g.Unheard != 0 && was.Unheard != 0 {
				_ = p.store.SawSign(ctx, g, sign) // it will be seen again, and the follower reports trouble
				if sign == failover.Proof {
					_ = p.store.Sighted(ctx, g.Name, p.name)
				}
			}
		}
		// A short grace period leaves little time for the first sign.
		inGrace := func(g fleet.Gateway) bool { return g.Unheard != 0 && g.Life == fleet.Alive }
		if pause = seldom; len(signs) == 0 && slices.ContainsFunc(seen.Gateways, inGrace) {
			pause = failover.Round
		}
	}
}

// speakForItself keeps telling the store that this gateway lives, while it is unheard.
func (p *Publisher) speakForItself(ctx context.Context) {
	var seen *fleet.Members
	for p.members.Await(ctx, seen, seldom) {
		seen = p.members.All()
		if g, _ := seen.Named(p.name); g.Peer == p.self && g.Unheard != 0 && g.Life == fleet.Alive {
			_ = p.store.Sighted(ctx, p.name, p.name) // the follower reports trouble
			tick.Wait(ctx, seldom)                   // the members may change far more often
			seen = nil
		}
	}
}

// offerWitnesses keeps the store told whether this gateway's clients can answer its gate's challenges.
func (p *Publisher) offerWitnesses(ctx context.Context) {
	type said struct {
		generation string
		can        bool
	}
	self := fleet.Gateway{Name: p.name, Peer: p.self}
	var stored *said
	for ctx.Err() == nil {
		now := said{string(p.memory.Read().Generation), p.loop.HasWitness()}
		if (stored == nil || *stored != now) && ctx.Err() == nil {
			if stored = &now; p.store.SetWitnessed(ctx, self, now.can) != nil {
				stored = nil
			}
		}
		tick.Wait(ctx, time.Second)
	}
}
