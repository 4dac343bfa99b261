package drain

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"sync"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/placement"
	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// A bucket brings new clients for every port of its source, so none goes to a gateway that
// lacks one. Only a host that is going down anyway takes that over losing all its clients.

// errUnserved is waited out like a refusal, since the target's server may be restarting.
var errUnserved = errors.New("new clients would be refused")

const remedyForUnserved = "start that server on a target, or stop it on this gateway"

func unserved(reasons []reason.Reason) error {
	return fmt.Errorf("%w (%w); %s", errUnserved, reason.NoWorker.Because(summary(reasons)), remedyForUnserved)
}

// checkServed fails if the drain has had to give buckets to a gateway that lacks a port. It asks
// again, since that one's server or agent may only have been restarting. Without an answer, the last one stands.
func (op *Operation) checkServed(ctx context.Context) error {
	if len(op.unserved) == 0 {
		return nil
	}
	patience := probePatience
	if op.limit() > 0 {
		patience = min(patience, op.timeLeft()/2)
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	peers := slices.SortedFunc(maps.Keys(op.unserved), func(a, b steering.Peer) int { return a.Addr.Compare(b.Addr) })
	lacks := make([]reason.Reason, len(peers))
	var probing sync.WaitGroup
	for i, p := range peers {
		probing.Go(func() {
			g := fleet.Gateway{Peer: p}
			if t, err := op.gateway.Probe(ctx, g); err != nil || op.awaitWorkers(ctx, g, t).Unserved > 0 {
				lacks[i] = op.unserved[p]
			}
		})
	}
	probing.Wait()
	if lacks = slices.DeleteFunc(lacks, func(why reason.Reason) bool { return !why.Given() }); len(lacks) == 0 {
		return nil
	}
	return reason.NoWorker.Becausef("it is empty, but no target could serve every port, so some clients now fail (%s); put that server right", summary(lacks))
}

// noteTaken is for a target that has taken buckets.
func (op *Operation) noteTaken(target steering.Peer) {
	if why, lacks := op.partial[target]; lacks {
		if op.unserved == nil {
			op.unserved = map[steering.Peer]reason.Reason{}
		}
		op.unserved[target] = why
	}
}

// dropPartial takes the targets that lack a port out of s, and says what each lacks.
func (op *Operation) dropPartial(s *survey) (lacks []reason.Reason) {
	if op.goingDown.Load() {
		return nil
	}
	s.targets = slices.DeleteFunc(s.targets, func(t placement.Target) bool {
		if t.Partial() {
			lacks = append(lacks, about(s.gateway(t), t.Trouble))
		}
		return t.Partial()
	})
	return lacks
}

// withoutPartial is for targets that were chosen by their load alone. It leaves other troubles for their handoffs to find.
func (op *Operation) withoutPartial(ctx context.Context, batches []placement.Batch) ([]placement.Batch, error) {
	var peers []steering.Peer
	for _, b := range batches {
		if !slices.Contains(peers, b.Target) {
			peers = append(peers, b.Target)
		}
	}
	found := make([]placement.Target, len(peers))
	var probing sync.WaitGroup
	for i, p := range peers {
		probing.Go(func() { found[i], _ = op.gateway.Probe(ctx, fleet.Gateway{Peer: p}) })
	}
	probing.Wait()
	var lacks []reason.Reason
	partial := map[netip.Addr]bool{}
	for _, t := range found {
		if t.Partial() {
			partial[t.Peer.Addr] = true
			lacks = append(lacks, reason.NoWorker.Becausef("%v: %s", t.Peer.Addr, t.Trouble.Text))
		}
	}
	if len(lacks) == 0 {
		return batches, nil
	}
	return slices.DeleteFunc(slices.Clone(batches), func(b placement.Batch) bool { return partial[b.Target.Addr] }), unserved(lacks)
}
