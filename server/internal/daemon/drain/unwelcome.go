package drain

import (
	"context"
	"maps"
	"net/netip"
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/core/balance"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/placement"
	"github.com/tidewater/relay/server/internal/core/steering"
)

const (
	// detourAfter is how long a drain must have been stuck, or refused. A bucket that is passed on takes the owner's own clients with it.
	detourAfter = 5 * time.Second
	// busyDetourAfter takes its place for an owner that is only late, and whose workers answer. It leaves time for a detour or two.
	busyDetourAfter = 20 * time.Second
	// They take no more than these shares of a deadline.
	detourShare, busyDetourShare = 0.1, 0.25
	// passOnPatience is how long an owner has to pass buckets on, before another target is tried.
	passOnPatience = 3 * time.Second
	// passOnPause lets the stragglers hear of their new owner.
	passOnPause = time.Second
)

// A detour finds other owners for the buckets whose stragglers are unwelcome.
type detour struct {
	// refusers never get that bucket again, or one that nobody can take would go round and round.
	refusers map[steering.Bucket][]netip.Addr
	// rejecters were well, and yet refused outright until their buckets were passed on. They get no others.
	rejecters []netip.Addr
	next      time.Time
}

func newDetour() *detour { return &detour{refusers: map[steering.Bucket][]netip.Addr{}} }

// reroute asks each owner that refuses stragglers to pass their buckets on.
func (op *Operation) reroute(ctx context.Context, d *detour, unwelcome map[netip.Addr]handoff.Unwelcome, idle time.Duration) {
	// Idleness is not enough to go by, since stragglers that close count as progress.
	stuck := func(u handoff.Unwelcome) time.Duration { return max(idle, min(u.For, time.Since(op.begun))) }
	due := maps.Clone(unwelcome)
	maps.DeleteFunc(due, func(_ netip.Addr, u handoff.Unwelcome) bool { return stuck(u) <= op.atMost(detourAfter, detourShare) })
	if len(due) == 0 || time.Now().Before(d.next) {
		return
	}
	defer func() { d.next = time.Now().Add(passOnPause) }()
	for owner, u := range due {
		if !u.Outright && stuck(u) < op.atMost(busyDetourAfter, busyDetourShare) && !op.isSick(ctx, owner) {
			continue
		}
		found, _ := op.survey(ctx) // with none, the stragglers' own reason is the one to report
		well := slices.ContainsFunc(found.targets, func(t placement.Target) bool { return t.Peer.Addr == owner && !t.Trouble.Given() })
		// If every target rejects the state, none is left, and nobody's clients move for nothing.
		bars := op.gateway.Bars()
		targets := slices.DeleteFunc(found.targets, func(t placement.Target) bool {
			return bars[t.Peer.Addr].Given() || unwelcome[t.Peer.Addr].Outright || slices.Contains(d.rejecters, t.Peer.Addr)
		})
		shares := d.plan(owner, u.Loads, targets, op.record)
		if len(shares) == 0 {
			continue
		}
		if well && u.Outright {
			d.rejecters = append(d.rejecters, owner)
		}
		wait, cancel := context.WithTimeout(ctx, passOnPatience)
		err := op.gateway.PassOn(wait, owner, shares)
		cancel()
		op.log.Info("asked an owner that refuses stragglers to pass their buckets on", "owner", owner, "buckets", len(u.Loads), "error", err)
		for _, s := range shares {
			op.record.Note(s.To, err != nil)
		}
	}
}

// isSick reports whether a gateway says that something is wrong with its workers.
func (op *Operation) isSick(ctx context.Context, addr netip.Addr) bool {
	others, _ := op.gateway.Others(ctx)
	found, _ := op.probe(ctx, slices.DeleteFunc(others, func(g fleet.Gateway) bool { return g.Addr != addr }))
	return len(found) > 0 && found[0].Trouble.Given()
}

func (d *detour) plan(owner netip.Addr, loads []steering.Load, targets []placement.Target, record placement.Record) (shares []balance.Share) {
	for _, l := range loads {
		if !slices.Contains(d.refusers[l.Bucket], owner) {
			d.refusers[l.Bucket] = append(d.refusers[l.Bucket], owner)
		}
		best, _ := record.Choose(slices.DeleteFunc(slices.Clone(targets), func(t placement.Target) bool {
			return t.Unfit || slices.Contains(d.refusers[l.Bucket], t.Peer.Addr)
		}))
		if len(best) == 0 {
			continue
		}
		batch := placement.Spread([]steering.Load{l}, best, grain)[0]
		targets[slices.IndexFunc(targets, func(t placement.Target) bool { return t.Peer == batch.Target })].Take(batch)
		shares = append(shares, balance.Share{To: batch.Target, Buckets: batch.Buckets})
	}
	return shares
}
