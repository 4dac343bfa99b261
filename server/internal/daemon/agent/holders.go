package agent

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/core/fleet"
)

// speakForHolders tells the store of unheard gateways that this one, as their
// successor, sees serving their clients. No timer may declare those dead.
func (p *publisher) speakForHolders(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(time.Second):
		}
		active, noActive := p.gate.ActiveHolders()
		proven, noProven := p.gate.ProvenHolders()
		if err := errors.Join(noActive, noProven); err != nil {
			p.log.Error("could not read which holders are active", "error", err)
		}
		// Each is said again next second, and the follower reports trouble.
		for _, addr := range proven {
			if g, _ := p.members.all().At(addr); g.Unheard != 0 {
				_ = p.store.SeenServing(ctx, g.Name)
			}
		}
		for _, addr := range active {
			if g, _ := p.members.all().At(addr); g.Unheard != 0 && !slices.Contains(proven, addr) {
				_ = p.store.SeemsToServe(ctx, g)
			}
		}
	}
}

// offerWitnesses keeps the store told whether this gateway's clients can answer its gate's challenges.
func (p *publisher) offerWitnesses(ctx context.Context) {
	type said struct {
		generation string
		can        bool
	}
	self := fleet.Gateway{Name: p.name, Peer: p.self}
	var stored *said
	for ctx.Err() == nil {
		now := said{string(p.memory.read().Generation), call(p.mail, (*loop).hasWitness)}
		if (stored == nil || *stored != now) && ctx.Err() == nil {
			if stored = &now; p.store.SetWitnessed(ctx, self, now.can) != nil {
				stored = nil
			}
		}
		select {
		case <-ctx.Done():
		case <-time.After(time.Second):
		}
	}
	last, cancel := context.WithTimeout(context.WithoutCancel(ctx), 200*time.Millisecond)
	defer cancel()
	_ = p.store.LeaveWitnessed(last, self)
}
