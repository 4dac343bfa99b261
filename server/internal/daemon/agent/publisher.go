package agent

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/kernel/tick"
)

// A publisher carries the requests of the loop's [failover.Member] to the store,
// one after another, and brings it the answers and the fleet's news.
type publisher struct {
	name    string
	zone    string
	self    steering.Peer
	buckets uint32
	store   *store.Store
	gate    Gate
	ready   func()
	oldDisk func() // called before it joins, if its disk has been put back
	mail    mailbox
	memory  *memory
	members *membership
	storing prometheus.Observer
	log     *slog.Logger
	atRest  atomic.Bool // as the loop last said

	// The rest belong to run.
	registration *store.Registration
	asked        *modeRequest // and not yet answered
	trouble      error        // with the last request
	announced    bool
	committedAt  time.Time // the oldest commit that it has taken, and not stored
}

func (p *publisher) run(ctx context.Context) error {
	defer func() { p.answer(context.Canceled) }()
	for ctx.Err() == nil {
		request := p.nextRequest()
		if request != nil {
			answer, err := p.perform(ctx, request)
			if err := p.noteOutcome(ctx, err); err != nil {
				return err
			}
			p.mail.do(func(l *loop) { l.stepMember(answer) })
		}
		p.announce()
		if request != nil {
			p.members.wake() // there may be more to do
		}
		p.wait(ctx)
	}
	return ctx.Err()
}

func (p *publisher) nextRequest() failover.Request {
	var committedAt time.Time
	request := call(p.mail, func(l *loop) failover.Request {
		request := l.nextRequest()
		p.atRest.Store(l.member.AtRest() && l.node.AtRest())
		if _, writes := request.(failover.Write); writes {
			committedAt, l.committedAt = l.committedAt, time.Time{}
		}
		return request
	})
	if w, writes := request.(failover.Write); writes {
		w.Holdings.CommittedAt = p.noteCommit(committedAt)
		return w
	}
	return request
}

func (p *publisher) wait(ctx context.Context) {
	requests := p.members.requests
	if p.asked != nil {
		requests = nil
	}
	select {
	case <-ctx.Done():
	case <-time.After(tick.Within(lookEvery(p.announced && p.atRest.Load()))):
	case <-p.members.wakeUp:
	case r := <-requests:
		if r.ctx.Err() != nil { // a later one may have come first
			r.done <- r.ctx.Err()
			return
		}
		p.asked = &r
		p.mail.do(func(l *loop) { l.stepMember(failover.WantMode{Mode: r.mode}) })
	}
}

// answer ends the request for a mode, if there is one.
func (p *publisher) answer(err error) {
	if p.asked != nil {
		p.asked.done <- err
		p.asked = nil
	}
}

// noteOutcome returns an error if the agent cannot go on.
func (p *publisher) noteOutcome(ctx context.Context, err error) error {
	switch {
	case errors.Is(err, store.ErrDead):
		p.gate.Retire()
		return err
	case errors.Is(err, store.ErrNameTaken):
		return err
	case err != nil && p.trouble == nil && !errors.Is(err, store.ErrConflict) && ctx.Err() == nil:
		p.log.Warn("cannot keep the store up to date; handoffs will wait", "error", err)
	}
	if p.trouble = err; err != nil {
		p.answer(err)
	}
	return nil
}

// announce says that the agent is ready, once. It can be so without a store that it once joined.
func (p *publisher) announce() {
	// Members that include this gateway include every front that did not wait for its gate.
	seen, _ := p.members.all().Named(p.name)
	settled := p.registration != nil && p.trouble == nil || errors.Is(p.trouble, store.ErrUnreachable)
	if !p.announced && settled && seen.Peer == p.self && p.gate.Leased() {
		p.announced = true
		p.ready()
	}
}

// followMembers runs beside run, and so touches none of its fields.
func (p *publisher) followMembers(ctx context.Context) {
	pruned := false // since this agent started, or a member last left
	p.store.FollowMembers(ctx, store.Follower{Log: p.log, Prepare: p.remind, Apply: func(u store.Update) {
		if err := p.memory.setMembers(u, p.name); err != nil {
			p.log.Error("could not pin the members", "error", err)
		}
		pruned = pruned && len(p.members.all().AddrsBeyond(u.Members)) == 0
		p.see(failover.View{Generation: string(u.Generation), Stage: u.Stage, Members: u.Members})
		// A store that is being restored may lack a record, and that must not cut a front off.
		if !pruned && u.Stage == fleet.Whole {
			err := p.pruneGate(u.Members)
			if pruned = err == nil; !pruned {
				p.log.Error("could not tell the gate that a member has left", "error", err)
			}
		}
	}})
}

// pruneGate shuts the tunnel to the addresses of former members, which anybody may have next.
func (p *publisher) pruneGate(members fleet.Members) error {
	current := members.AddrsBeyond(fleet.Members{})
	allowed, err := p.gate.Members()
	for _, addr := range allowed {
		if !slices.Contains(current, addr) {
			err = errors.Join(err, p.gate.SetMember(addr, false))
		}
	}
	return err
}

func (p *publisher) remind(ctx context.Context) (store.Generation, error) {
	m := p.memory.read().Memory
	if last, found := p.memory.file.LastBoot(m); found {
		self, _ := last.Members.Named(p.name)
		if err := p.store.RemindAfterBoot(ctx, last, fleet.Members{Gateways: []fleet.Gateway{self}}, p.oldDisk); err != nil {
			return "", err
		}
	}
	return p.store.Remind(ctx, m, p.gate.HighestEpoch)
}

// see only ever adds to the gate's members, since v may be a memory.
func (p *publisher) see(v failover.View) {
	for _, addr := range v.Members.AddrsBeyond(*p.members.all()) {
		if err := p.gate.SetMember(addr, true); err != nil {
			p.log.Error("could not tell the gate of a member", "addr", addr, "error", err)
		}
	}
	for _, f := range v.Members.Fronts {
		if err := p.gate.AddFront(f.Addr, f.Mode == fleet.Drained); err != nil {
			p.log.Error("could not tell the gate of a front", "error", err)
		}
	}
	p.members.set(&v.Members)
	p.mail.do(func(l *loop) { l.stepMember(v) })
	p.members.wake()
}
