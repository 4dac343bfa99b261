package member

import (
	"context"
	"errors"
	"fmt"

	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/fleet"
)

// perform returns a request's answer, which is Failed if there is an error.
func (p *Publisher) perform(ctx context.Context, request failover.Request) (answer failover.Input, err error) {
	answer = failover.Done{}
	switch r := request.(type) {
	case failover.Join:
		answer, err = p.join(ctx, r)
	case failover.Write:
		err = p.write(ctx, r)
	case failover.Check:
		err = p.registration.Check(ctx)
	case failover.Review:
		answer, err = p.asker.Ask(ctx, *p.members.All(), r)
	case failover.Acknowledge:
		err = p.registration.Acknowledge(ctx, r.Owner, p.buckets)
	case failover.DropCommits:
		err = p.registration.DropCommits(ctx, r.Commits)
	default:
		err = fmt.Errorf("no way to perform %T", request)
	}
	if err != nil {
		return failover.Failed{Unanswered: errors.Is(err, store.ErrUnreachable)}, err
	}
	return answer, nil
}

func (p *Publisher) join(ctx context.Context, j failover.Join) (failover.Input, error) {
	if t := p.registration; t != nil && j.Generation == p.generation && !errors.Is(p.trouble, store.ErrUnreachable) {
		if taken, _ := t.TakeShares(ctx, p.buckets); taken { // any trouble shows again below
			return p.joined()
		}
	}
	// The store may have been emptied, or put back from a backup.
	if _, err := p.remind(ctx); err != nil {
		return nil, err
	}
	joinRequest := store.JoinRequest{Generation: store.Generation(j.Generation), Name: p.name, Zone: p.zone, Self: p.self, Buckets: p.buckets, Unleased: !p.gate.Leased()}
	if m := p.memory.Read(); m.Joined == p.self {
		joinRequest.Remembered = &store.Records{Mode: m.Mode, Holdings: j.Holdings}
	}
	registration, err := p.store.Join(ctx, joinRequest)
	if err != nil {
		return nil, err
	}
	p.logStanding(registration.Gateway)
	p.registration, p.generation = registration, j.Generation
	return p.joined()
}

func (p *Publisher) joined() (failover.Input, error) {
	t := p.registration
	if n := len(t.Holdings.Inherited); n > 0 {
		p.log.Warn("taking over buckets from a gateway that is unheard or dead, or has no agent", "buckets", n)
	}
	// Pinned before it owns anything, so that it can never rejoin as a newcomer.
	return failover.Joined{Gateway: t.Gateway, Holdings: t.Holdings}, p.applyMode()
}

func (p *Publisher) logStanding(g fleet.Gateway) {
	switch {
	case p.registration != nil && p.registration.Gateway == g:
	case g.Unheard != 0:
		p.log.Warn("no front hears this gateway, so others will take its new connections")
	case g.Returning:
		p.log.Warn("this gateway was unheard, or the store lost its records; checking which buckets it still owns")
	}
}

func (p *Publisher) write(ctx context.Context, w failover.Write) error {
	was := p.registration.Gateway
	if err := p.registration.Write(ctx, w); err != nil {
		return err
	}
	p.noteStored()
	if w.Gateway == nil {
		return nil
	}
	if was.Returning && !w.Gateway.Returning {
		p.log.Info("this gateway is back, and will be handed any buckets that others took meanwhile")
	}
	err := p.applyMode()
	if p.asked != nil && p.asked.mode == w.Gateway.Mode {
		p.answer(err)
	}
	return err
}

func (p *Publisher) applyMode() error {
	mode := p.registration.Gateway.Mode
	if err := p.memory.Change(func(m *Memo) { m.Joined, m.Mode = p.self, mode }); err != nil {
		return err
	}
	p.members.stored.Store(mode)
	p.loop.ReviewAdmission()
	return nil
}
