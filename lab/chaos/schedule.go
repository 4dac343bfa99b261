package chaos

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/tidewater/relay/server/lab"
)

const (
	faultsAtOnce = 3
	// faultsPerBout strike before the fleet is checked with none. Otherwise the next
	// restart would mend whatever Relay had left broken.
	faultsPerBout = 25
)

// A fault is one draw.
type fault struct {
	kind
	number  int
	nodes   []lab.NodeStatus
	peer    string
	variant int // chooses among a strike's arguments
	time    time.Duration
	needs   []string
}

// draw makes a run's faults from its seed. When they strike is up to the fleet:
// each waits until no other fault has its nodes. Every kind is drawn once before
// any is drawn twice, so even a short run is varied.
func draw(o Options, lab lab.Status) []fault {
	random := rand.New(rand.NewPCG(o.Workload.Seed, 0))
	unseen := o.kinds()
	random.Shuffle(len(unseen), func(i, j int) { unseen[i], unseen[j] = unseen[j], unseen[i] })
	var urn []kind
	for _, k := range unseen {
		urn = append(urn, slices.Repeat([]kind{k}, k.weight)...)
	}
	faults := make([]fault, o.Faults)
	for i := range faults {
		k := pick(random, urn)
		if i < len(unseen) {
			k = unseen[i]
		}
		faults[i] = k.draw(random, lab, o.Fleet.Grace)
		faults[i].number = i + 1
	}
	return faults
}

func (k kind) draw(random *rand.Rand, lab lab.Status, grace time.Duration) fault {
	x := random.Float64()
	least, most := k.lasts(grace)
	f := fault{kind: k, nodes: k.victims(random, lab), variant: random.IntN(60), time: least + time.Duration(x*x*float64(most-least))}
	switch f.needs = names(f.nodes); k.scope {
	case aPeer:
		f.peer = pick(random, without(names(lab.Nodes), f.nodes[0].Name))
		f.needs = append(f.needs, f.peer)
	case itsPeers:
		f.needs = names(lab.Role(f.nodes[0].Role))
	case theFleet:
		f.needs = names(lab.Nodes)
	}
	return f
}

func (f fault) String() string {
	return fmt.Sprintf("%s %v for %v", f.name, without(append(names(f.nodes), f.peer), ""), f.time.Round(time.Millisecond))
}

// inflict returns when every fault has struck and been mended.
func (r *run) inflict(ctx context.Context) error {
	for bout := range slices.Chunk(draw(r.Options, r.lab), faultsPerBout) {
		if err := r.inflictBout(ctx, bout); err != nil || r.load.Now() > longest {
			return err
		}
		r.checkMended(ctx)
	}
	return nil
}

func (r *run) inflictBout(ctx context.Context, faults []fault) error {
	group, ctx := errgroup.WithContext(ctx)
	room := semaphore.NewWeighted(faultsAtOnce)
	for len(faults) > 0 && room.Acquire(ctx, 1) == nil {
		i := r.takeNext(ctx, faults)
		f := faults[i]
		faults = slices.Delete(faults, i, i+1)
		group.Go(func() error {
			defer room.Release(1)
			defer r.broken.release(f.needs...)
			if err := r.checkRunning(ctx, f.nodes); err != nil {
				return err
			}
			r.say("fault %d: %v", f.number, f)
			if err := r.suffer(ctx, f); err != nil {
				return fmt.Errorf("fault %d, %v: %w", f.number, f, err)
			}
			r.say("fault %d is mended", f.number)
			r.note(func() { r.faults[f.name]++ })
			return nil
		})
	}
	return group.Wait()
}

// takeNext waits for the first of faults whose nodes are free. So short faults strike during a long one, and do not queue behind it.
func (r *run) takeNext(ctx context.Context, faults []fault) int {
	for ; ctx.Err() == nil; sleep(ctx, time.Millisecond) {
		if i := slices.IndexFunc(faults, func(f fault) bool { return r.broken.try(f.needs...) }); i >= 0 {
			return i
		}
	}
	return 0
}

// suffer strikes all of a fault's victims, waits, and mends them all.
func (r *run) suffer(ctx context.Context, f fault) error {
	began := time.Now()
	var striking, mending errgroup.Group
	mends := make([]mend, len(f.nodes))
	for i, n := range f.nodes {
		striking.Go(func() (err error) {
			mends[i], err = f.strike(ctx, r, f, n)
			return err
		})
	}
	if err := striking.Wait(); err != nil {
		return err
	}
	sleep(ctx, f.time)
	for _, mend := range mends {
		mending.Go(mend)
	}
	err := mending.Wait()
	r.note(func() { r.outages = append(r.outages, f.outages(r.lab, began, time.Now())...) })
	return err
}

func pick[T any](random *rand.Rand, from []T) T { return from[random.IntN(len(from))] }

func names(nodes []lab.NodeStatus) (names []string) {
	for _, n := range nodes {
		names = append(names, n.Name)
	}
	return names
}

func without(names []string, name string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(n string) bool { return n == name })
}
