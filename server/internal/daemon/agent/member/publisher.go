package member

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/daemon/agent/host"
	"github.com/tidewater/relay/server/internal/daemon/planner"
	"github.com/tidewater/relay/server/internal/kernel/tick"
)

// A Publisher carries the requests of the loop's [failover.Member] to the store,
// one after another, and brings it the answers and the fleet's news.
type Publisher struct {
	name    string
	zone    string
	self    steering.Peer
	buckets uint32
	store   store.Ordinary
	gate    host.Gate
	ready   func()
	oldDisk func()
	loop    Loop
	memory  *Memory
	members *Membership
	storing prometheus.Observer
	planner *planner.Planner
	log     *slog.Logger

	// The rest belong to run.
	registration *store.Registration
	generation   string // of that
	asker        *planner.Asker
	asked        *modeRequest // and not yet answered
	trouble      error        // with the last request
	announced    bool
	atRest       bool      // as the loop last said
	committedAt  time.Time // the oldest commit that it has taken, and not stored
}

// PublisherParts is what a [Publisher] works with.
type PublisherParts struct {
	Self    steering.Peer
	Gate    host.Gate
	Loop    Loop
	Memory  *Memory
	Members *Membership
	Planner *planner.Planner
	Asker   *planner.Asker
	Storing prometheus.Observer // of the seconds from a commit until the store has its claims
	Ready   func()              // called once the gateway has joined the fleet
	OldDisk func()              // called before it joins, if its disk has been put back
}

// NewPublisher does nothing until it is run.
func NewPublisher(c Config, with PublisherParts) *Publisher {
	return &Publisher{
		name: c.Name, zone: c.Zone, self: with.Self, buckets: with.Memory.Read().Layout.Buckets, store: c.Store, gate: with.Gate, ready: with.Ready,
		oldDisk: with.OldDisk, loop: with.Loop, memory: with.Memory, members: with.Members, storing: with.Storing, log: c.Log,
		planner: with.Planner, asker: with.Asker,
	}
}

// Remember tells the gate and the loop of the fleet as the last agent knew it. It comes before Run and the Jobs.
func (p *Publisher) Remember(m Memo) {
	v := failover.View{Generation: string(m.Generation), Members: m.Members, Age: m.age()}
	p.planner.Recall(v)
	p.see(v)
}

// Run returns when ctx ends, or the agent cannot go on.
func (p *Publisher) Run(ctx context.Context) error {
	defer func() { p.answer(context.Canceled) }()
	for ctx.Err() == nil {
		request := p.nextRequest()
		if request != nil {
			answer, err := p.perform(ctx, request)
			if err := p.noteOutcome(ctx, err); err != nil {
				return err
			}
			p.loop.Step(answer)
		}
		p.announce()
		if request != nil {
			p.members.Wake() // there may be more to do
		}
		p.wait(ctx)
	}
	return ctx.Err()
}

func (p *Publisher) nextRequest() failover.Request {
	next := p.loop.Next()
	p.atRest = next.AtRest
	if w, writes := next.Request.(failover.Write); writes {
		w.Holdings.CommittedAt = p.noteCommit(next.CommittedAt)
		return w
	}
	return next.Request
}

func (p *Publisher) wait(ctx context.Context) {
	requests := p.members.requests
	if p.asked != nil {
		requests = nil
	}
	select {
	case <-ctx.Done():
	case <-time.After(tick.Within(LookEvery(p.announced && p.atRest))):
	case <-p.members.wakeUp:
	case r := <-requests:
		if r.ctx.Err() != nil { // a later one may have come first
			r.done <- r.ctx.Err()
			return
		}
		p.asked = &r
		p.loop.Step(failover.WantMode{Mode: r.mode})
	}
}

// answer ends the request for a mode, if there is one.
func (p *Publisher) answer(err error) {
	if p.asked != nil {
		p.asked.done <- err
		p.asked = nil
	}
}

// noteOutcome returns an error if the agent cannot go on.
func (p *Publisher) noteOutcome(ctx context.Context, err error) error {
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
func (p *Publisher) announce() {
	// Members that include this gateway include every front that did not wait for its gate.
	seen, _ := p.members.All().Named(p.name)
	settled := p.registration != nil && p.trouble == nil || errors.Is(p.trouble, store.ErrUnreachable)
	if !p.announced && settled && seen.Peer == p.self && p.gate.Leased() {
		p.announced = true
		p.ready()
	}
}

// followMembers runs beside run, and so touches none of its fields.
func (p *Publisher) followMembers(ctx context.Context) {
	pruned := false // since this agent started, or a member last left
	p.store.FollowMembers(ctx, store.Follower{Log: p.log, Prepare: p.remind, Apply: func(u store.Update) {
		if err := p.memory.setMembers(u, p.name); err != nil {
			p.log.Error("could not pin the members", "error", err)
		}
		pruned = pruned && len(p.members.All().AddrsBeyond(u.Members)) == 0
		p.planner.See(u)
		p.see(failover.View{Generation: string(u.Generation), Stage: u.Stage, Members: u.Members, Called: slices.Contains(u.Called, p.self)})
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
func (p *Publisher) pruneGate(members fleet.Members) error {
	current := members.AddrsBeyond(fleet.Members{})
	allowed, err := p.gate.Members()
	for _, addr := range allowed {
		if !slices.Contains(current, addr) {
			err = errors.Join(err, p.gate.SetMember(addr, false))
		}
	}
	return err
}

func (p *Publisher) remind(ctx context.Context) (store.Generation, error) {
	m := p.memory.Read().Memory
	if last, found := p.memory.file.LastBoot(m); found {
		self, _ := last.Members.Named(p.name)
		if err := p.store.RemindAfterBoot(ctx, last, fleet.Members{Gateways: []fleet.Gateway{self}}, p.oldDisk); err != nil {
			return "", err
		}
	}
	return p.store.Remind(ctx, m, p.gate.HighestEpoch)
}

// see only ever adds to the gate's members, since v may be a memory.
func (p *Publisher) see(v failover.View) {
	for _, addr := range v.Members.AddrsBeyond(*p.members.All()) {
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
	p.loop.Step(v)
	p.members.Wake()
}

// noteCommit takes a commit's time from the loop. It returns that of the oldest
// commit whose claims the store lacks, in nanoseconds since 1970, or else zero.
func (p *Publisher) noteCommit(at time.Time) int64 {
	if p.committedAt.IsZero() {
		p.committedAt = at
	}
	if p.committedAt.IsZero() {
		return 0
	}
	return p.committedAt.UnixNano()
}

func (p *Publisher) noteStored() {
	if !p.committedAt.IsZero() {
		p.storing.Observe(time.Since(p.committedAt).Seconds())
		p.committedAt = time.Time{}
	}
}
