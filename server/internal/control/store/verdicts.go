package store

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/fleet"
)

// Evidence reads what the fronts report, and who has had a sign of the gateways that it is asked
// about. Every front may ask for as long as a gateway is off, so it says nothing of the others.
func (s *Store) Evidence(ctx context.Context, asked ...fleet.Gateway) (failover.Evidence, error) {
	reads := []clientv3.Op{getPrefix(frontsPrefix), getPrefix(reportsPrefix), getPrefix(hearsayPrefix)}
	presence := getPresence(asked)
	resp, err := s.txn(ctx, nil, slices.Concat(reads, presence, getSightings(asked))...)
	if err != nil {
		return failover.Evidence{}, err
	}
	e := failover.Evidence{Generation: string(resp.generation), Revision: resp.Header.Revision, Fronts: map[string]*failover.Report{}}
	e.Hearsay = names(results(resp, 2), hearsayPrefix)
	for op := len(reads); op < len(reads)+len(presence); op++ {
		e.Present = append(e.Present, names(results(resp, op), presentPrefix)...)
	}
	for op := len(reads) + len(presence); op < len(resp.Responses); op++ {
		e.Sightings = append(e.Sightings, sightingsIn(results(resp, op))...)
	}
	for _, g := range asked {
		if !slices.Contains(e.Present, g.Name) {
			e.Away = append(e.Away, g.Name)
		}
	}
	members, err := withMembers(fleet.Members{}, results(resp, 0))
	if err != nil {
		return e, err
	}
	for _, f := range members.Fronts {
		if f.Mode != fleet.Drained {
			e.Fronts[f.Name] = nil
		}
	}
	e.Drained = map[string]failover.Report{}
	for _, kv := range results(resp, 1) {
		front := strings.TrimPrefix(string(kv.Key), reportsPrefix)
		f, known := members.FrontNamed(front)
		if !known {
			continue
		}
		var report failover.Report
		if err := json.Unmarshal(kv.Value, &report); err != nil {
			return e, fmt.Errorf("%s: %w", kv.Key, err)
		}
		if f.Mode == fleet.Drained {
			e.Drained[front] = report
		} else {
			e.Fronts[front] = &report
		}
	}
	return e, nil
}

func getPresence(gateways []fleet.Gateway) (reads []clientv3.Op) {
	if len(gateways) > maxOps/2 {
		return []clientv3.Op{getPrefix(presentPrefix)}
	}
	for _, g := range gateways {
		reads = append(reads, clientv3.OpGet(presentPrefix+g.Name))
	}
	return reads
}

func names(kvs []*mvccpb.KeyValue, prefix string) []string {
	all := make([]string, len(kvs))
	for i, kv := range kvs {
		all[i] = strings.TrimPrefix(string(kv.Key), prefix)
	}
	return all
}

// Record stores a verdict, or returns ErrConflict. One that cannot be undone
// is stored only if the evidence for it has not changed.
func (s *Store) Record(ctx context.Context, v failover.Verdict, e failover.Evidence) error {
	var conditions []clientv3.Cmp
	if v.To.Life != v.From.Life {
		conditions = append(conditions, unchangedSince(frontsPrefix, e.Revision), unchangedSince(reportsPrefix, e.Revision))
	}
	if v.To.Life == fleet.Dying {
		conditions = append(conditions, unchanged(presentPrefix+v.To.Name, 0))
	}
	return s.In(Generation(e.Generation)).replace(ctx, v.From, v.To, conditions...)
}

// DeclareDead is the operator's word that g's host is off. It returns ErrConflict
// if g's record has changed, or it is present. Hearsay does not outrank the operator.
func (s *Store) DeclareDead(ctx context.Context, g fleet.Gateway) error {
	return s.replace(ctx, g, inLife(g, fleet.Dead), unchanged(presentPrefix+g.Name, 0))
}

// MarkDyingAgain marks as dying a gateway that was dying or dead in a record that the
// store has lost. It came back with a backup, or put itself back after a wipe.
func (s *Store) MarkDyingAgain(ctx context.Context, g fleet.Gateway) error {
	return s.change(ctx, g.Name, func(stored fleet.Gateway) (fleet.Gateway, bool) {
		return inLife(stored, fleet.Dying), stored.Peer == g.Peer && stored.Life == fleet.Alive
	})
}

func inLife(g fleet.Gateway, life fleet.Life) fleet.Gateway {
	g.Life = life
	return g
}

func (s *Store) replace(ctx context.Context, from, to fleet.Gateway, conditions ...clientv3.Cmp) error {
	return s.change(ctx, from.Name, func(stored fleet.Gateway) (fleet.Gateway, bool) { return to, stored == from }, conditions...)
}

// change returns ErrConflict unless the gateway is known, edit agrees, and the conditions hold.
func (s *Store) change(ctx context.Context, name string, edit func(fleet.Gateway) (fleet.Gateway, bool), conditions ...clientv3.Cmp) error {
	key := gatewaysPrefix + name
	resp, err := s.txn(ctx, nil, clientv3.OpGet(key))
	if err != nil {
		return err
	}
	kvs := results(resp, 0)
	members, err := withMembers(fleet.Members{}, kvs)
	if err != nil {
		return err
	}
	stored, known := members.Named(name)
	next, agreed := edit(stored)
	if !known || !agreed {
		return ErrConflict
	}
	_, err = s.In(resp.generation).txn(ctx, append(conditions, unchanged(key, kvs[0].ModRevision)), putJSON(key, next))
	return err
}
