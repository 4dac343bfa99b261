package chaos

import (
	"context"
	"errors"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/tidewater/relay/server/lab"
)

// The lab's "heal NODE" ends every cut of that node's, even one that another's fault
// made. So a run keeps a list of its cuts, and heals only what no other needs.

// A cut parts a node from some others, or from everybody.
type cut struct {
	period
	node  string
	peers []string
}

const unhealed = math.MaxInt64

func (c *cut) parts(a, b string) bool {
	from := func(peer string) bool { return c.peers == nil || slices.Contains(c.peers, peer) }
	return c.node == a && from(b) || c.node == b && from(a)
}

func (l log) wereParted(a, b string, when time.Duration) bool {
	return slices.ContainsFunc(l.cuts, func(c *cut) bool { return c.overlaps(when, when+inTransit) && c.parts(a, b) })
}

func (r *run) cut(ctx context.Context, node string, peers ...string) (err error) {
	r.wiring.Lock()
	defer r.wiring.Unlock()
	r.note(func() { r.cuts = append(r.cuts, &cut{period{sinceEpoch(time.Now()), unhealed}, node, peers}) })
	if peers == nil {
		return r.fleet.Fault(ctx, "cut", node)
	}
	for _, peer := range peers {
		err = errors.Join(err, r.fleet.Fault(ctx, "cut", node, peer))
	}
	return err
}

// heal ends a node's own cuts.
func (r *run) heal(ctx context.Context, node string) error {
	r.wiring.Lock()
	defer r.wiring.Unlock()
	apart := slices.DeleteFunc(without(names(r.lab.Nodes), node), func(peer string) bool {
		return !slices.ContainsFunc(r.cuts, func(c *cut) bool { return c.to == unhealed && c.node != node && c.parts(node, peer) })
	})
	err := r.fleet.Fault(ctx, "heal-except", node, strings.Join(apart, ","))
	r.note(func() {
		for _, c := range r.cuts {
			if c.node == node {
				c.to = min(c.to, sinceEpoch(time.Now()))
			}
		}
	})
	return err
}

func cutOff(ctx context.Context, r *run, _ fault, n lab.NodeStatus) (mend, error) {
	return func() error { return r.heal(ctx, n.Name) }, r.cut(ctx, n.Name)
}

// freeze cuts first and heals last, as the lab's own does.
func freeze(ctx context.Context, r *run, _ fault, n lab.NodeStatus) (mend, error) {
	thaw := func() error { return errors.Join(r.fleet.Fault(ctx, "resume", n.Name), r.heal(ctx, n.Name)) }
	return thaw, errors.Join(r.cut(ctx, n.Name), r.fleet.Fault(ctx, "pause", n.Name))
}

func cutFromPeer(ctx context.Context, r *run, f fault, n lab.NodeStatus) (mend, error) {
	return func() error { return r.heal(ctx, n.Name) }, r.cut(ctx, n.Name, f.peer)
}
