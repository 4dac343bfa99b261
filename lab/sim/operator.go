package sim

import (
	"slices"

	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/placement"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// An operator is server/internal/daemon/drain, and somebody who cannot leave it alone.
type operator struct {
	*agent
	thread
}

func (a *agent) startOperator() {
	o := &operator{agent: a}
	a.operating = true
	o.start(&a.process, o.operate)
}

func (o *operator) operate() {
	for o.sleep(o.between(0, 50*ms)); !o.healed; o.sleep(o.between(0, o.restlessness)) {
		o.post(handoff.CheckWorkers{}) // as another gateway's probe would
		switch {
		case o.still:
		case o.chance(o.drains) && o.mayDrain():
			o.drain()
		case o.member.mode() != fleet.Serving:
			o.setMode(fleet.Serving)
		default:
			o.round(slices.DeleteFunc(o.loads(), func(steering.Load) bool { return o.chance(0.3) }))
		}
		if o.drainingSince = 0; !o.still {
			o.post(handoff.Intend{})
		}
	}
	o.setMode(fleet.Serving)
	o.operating = false
}

func (o *operator) status() handoff.Status { return ask(&o.thread, o.agent, (*handoff.Node).Status) }

// empty calls the roll of the workers once nothing else is left.
func (o *operator) empty() bool {
	if !o.status().Empty() {
		return false
	}
	o.post(handoff.PollWorkers{})
	return ask(&o.thread, o.agent, func(n *handoff.Node) bool {
		empty := n.Status().Empty() && len(n.Unaccounted(o.beacons())) == 0
		if empty {
			o.checkEmpty()
		}
		return empty
	})
}

func (o *operator) loads() []steering.Load { return ask(&o.thread, o.agent, (*handoff.Node).Loads) }

func (o *operator) await(done func() bool) {
	for pause := ms; !done(); pause = min(2*pause, 20*ms*o.sloth) {
		o.sleep(pause + o.slack()/2)
	}
}

func (o *operator) setMode(mode fleet.Mode) {
	o.await(func() bool {
		if o.member.mode() == mode {
			return true
		}
		o.member.tell(failover.WantMode{Mode: mode}) // it is forgotten whenever the store fails
		return false
	})
}

// ask runs f in the agent's loop, and waits for its answer.
func ask[T any](t *thread, a *agent, f func(*handoff.Node) T) (answer T) {
	a.do(func() {
		answer = f(a.node)
		t.wake(a.between(0, 100*µs))
	})
	t.suspend()
	return answer
}

func (o *operator) readMembers() (members fleet.Members, err error) {
	o.call(func(s *store) error { members = s.members; return nil }, func(failure error) {
		err = failure
		o.wake(0)
	})
	o.suspend()
	return members, err
}

// round tries once to move each of loads, and reports whether there was anywhere to go.
func (o *operator) round(loads []steering.Load) bool {
	members, err := o.readMembers()
	var targets []placement.Target
	for _, g := range members.Gateways {
		if g.TakesBuckets() && g.Addr != o.addr {
			targets = append(targets, placement.Target{Peer: g.Peer, Conns: o.dice.IntN(8)})
		}
	}
	if err != nil || len(targets) == 0 || len(loads) == 0 {
		return err != nil || len(targets) > 0
	}

	batches := placement.Spread(loads, targets, oneOf(&o.clock, 1, 4, 48))
	var moves []handoff.Move
	for _, batch := range batches {
		for _, b := range batch.Buckets {
			moves = append(moves, handoff.Move{Bucket: b, Target: batch.Target})
		}
	}
	o.post(handoff.Intend{Moves: moves})
	if !o.chance(o.haste) { // the Node must not count on this
		o.await(func() bool { return o.status().Planned })
	}
	for _, batch := range batches {
		o.sleep(o.between(0, 5*ms))
		o.undecided++
		o.post(handoff.Start{Request: o.name(), Buckets: batch.Buckets, Patience: oneOf(&o.clock, 0, 0, 0, 1)})
	}
	o.await(func() bool { return o.undecided == 0 })
	return true
}

// drain ends by powering the host off, which must cost nothing. Once the world
// is healed, it may give up only for want of a target.
func (o *operator) drain() {
	o.drainingSince = o.now
	o.setMode(fleet.Draining)
	for !o.empty() {
		if loads := o.loads(); len(loads) > 0 && !o.round(loads) || !o.healed && o.row == nil && o.desertions == 0 && o.chance(0.02) {
			return
		}
		o.sleep(o.between(ms, 20*ms) + min((o.now-o.drainingSince)/8, 500*ms))
	}
	emptied := o.node.Status()
	for generation := 0; generation != o.store.generation || o.isSteeredToInVain(); {
		o.await(func() bool { return o.store.stage == fleet.Whole })
		generation = o.store.generation
		o.store.addCommits(o.node.Commits())
		barrier := o.store.revision
		o.await(func() bool { return o.frontsHaveReached(barrier) })
	}
	o.setMode(fleet.Drained)
	if !o.empty() || !o.node.Status().EmptySince(emptied) {
		return
	}
	o.activity[Drains]++
	o.checkDrained()
	o.countCommitsLeft()
	o.powerOff()
	o.after(o.between(0, 300*ms), o.boot)
	o.suspend()
}

// isSteeredToInVain is what the fronts that passed a barrier said in their reports. If it is true, it has paused as the agent does.
func (o *operator) isSteeredToInVain() bool {
	steers := func(f *front) bool {
		return !f.isCut() && steering.Owners(f, uint32(len(f.table)))[o.addr]
	}
	if o.plant.muteFronts || o.node.Status().Buckets > 0 || !slices.ContainsFunc(o.fronts, steers) {
		return false
	}
	o.sleep(100 * ms)
	return true
}
