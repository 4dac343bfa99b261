package store

import (
	"context"
	"net/netip"
	"slices"
	"strconv"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/fleet"
)

// Glance reads how far the planners have got. Every daemon does so after a failure, and nearly all get only a few small keys.
func (s *Store) Glance(ctx context.Context) (g failover.Glance, err error) {
	resp, err := s.txn(ctx, nil, clientv3.OpGet(plannedKey), clientv3.OpGet(successionKey), clientv3.OpGet(stageKey), clientv3.OpGet(membersStampKey))
	if err != nil {
		return g, err
	}
	for _, kv := range results(resp, 0) {
		g.BusyAt = kv.ModRevision
		if g.SettledAt, err = strconv.ParseInt(string(kv.Value), 10, 64); err != nil {
			g.SettledAt = failover.Unsettled // the next report mends it
		}
	}
	for _, kv := range results(resp, 1) {
		g.BusyAt = max(g.BusyAt, kv.ModRevision)
	}
	for _, kv := range results(resp, 2) {
		g.FailedAt = kv.ModRevision
	}
	if stamps := results(resp, 3); len(stamps) > 0 && stamps[0].ModRevision <= g.SettledAt {
		return g, nil
	}
	s = s.In(resp.generation)
	l, _, err := s.list(ctx)
	if err != nil {
		return g, err
	}
	failed, err := s.failedRecords(ctx, l)
	if err != nil {
		return g, err
	}
	failedAt, err := s.lastWrite(ctx, failed, g.SettledAt, l.at.Number)
	g.FailedAt = max(g.FailedAt, failedAt)
	return g, err
}

// Announce tells the other planners that this one is about to read a census, and returns the revision of that.
// It returns ErrConflict if another has written since g. It changes nothing but [failover.Glance.BusyAt].
func (s *Store) Announce(ctx context.Context, g failover.Glance) (int64, error) {
	resp, err := s.txn(ctx, []clientv3.Cmp{notAfter(plannedKey, g.BusyAt)}, clientv3.OpPut(plannedKey, strconv.FormatInt(g.SettledAt, 10)))
	if err != nil {
		return 0, err
	}
	return resp.Header.Revision, nil
}

// An inquiry is what the last glance found. In a roll each planner glances at each reboot, and looks only where a record has changed.
type inquiry struct {
	generation Generation
	records    []fleet.Gateway
	failed     map[netip.Addr]bool
}

// clears reports whether no holdings at the address of g, which is the i-th record, can need a plan.
// An owner comes to need one only by a change of that record, unless it is marked and stores its first holdings late.
func (q *inquiry) clears(i int, g fleet.Gateway, m fleet.Members) bool {
	return i < len(q.records) && q.records[i] == g && !q.failed[g.Addr] && (g.Life == fleet.Dead || !failover.NeedsPlan(m, g, g.Peer))
}

// failedRecords returns the keys of those at whose addresses some stored holdings need a plan.
func (s *Store) failedRecords(ctx context.Context, l listing) (keys []string, _ error) {
	then := clientv3.WithRev(l.at.Number) // the holdings of a later incarnation would look like those of a dead one
	last, now := s.inquired.Load(), inquiry{l.at.Generation, l.members.WithRemoved(), map[netip.Addr]bool{}}
	if last == nil || last.generation != now.generation || l.stage != fleet.Whole {
		last = &inquiry{}
	}
	var reads []clientv3.Op
	for i, g := range now.records {
		if !last.clears(i, g, l.members) && len(reads) <= maxOps {
			reads = append(reads, getPrefix(basesPrefix+g.Addr.String()+"/", clientv3.WithKeysOnly(), then))
		}
	}
	if len(reads) > maxOps {
		reads = []clientv3.Op{getPrefix(basesPrefix, clientv3.WithKeysOnly(), then)}
	}
	resp, err := s.txn(ctx, nil, reads...)
	if err != nil {
		return nil, err
	}
	places := make(map[netip.Addr]int, len(l.members.Gateways))
	for i, g := range slices.Backward(l.members.Gateways) {
		places[g.Addr] = i
	}
	for op := range reads {
		for _, kv := range results(resp, op) {
			owner, err := baseOwner(kv.Key)
			if err != nil {
				return nil, err
			}
			g, key := fleet.Gateway{}, removedKey(fleet.Gateway{Peer: owner})
			if i, known := places[owner.Addr]; known {
				g = l.members.Gateways[i]
				key = gatewaysPrefix + g.Name
			}
			if !now.failed[owner.Addr] && failover.NeedsPlan(l.members, g, owner) {
				now.failed[owner.Addr], keys = true, append(keys, key)
			}
		}
	}
	s.inquired.Store(&now)
	return keys, nil
}

// lastWrite returns the revision of the last write to any of those keys between two revisions, or zero.
func (s *Store) lastWrite(ctx context.Context, keys []string, since, until int64) (revision int64, _ error) {
	for batch := range slices.Chunk(keys, maxOps) {
		var reads []clientv3.Op
		for _, key := range batch {
			reads = append(reads, clientv3.OpGet(key, clientv3.WithKeysOnly(), clientv3.WithMinModRev(since+1), clientv3.WithRev(until)))
		}
		resp, err := s.txn(ctx, nil, reads...)
		if err != nil {
			return 0, err
		}
		for op := range reads {
			for _, kv := range results(resp, op) {
				revision = max(revision, kv.ModRevision)
			}
		}
	}
	return revision, nil
}
