package store

import (
	"context"
	"encoding/json"
	"errors"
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
	return s.NewEvidenceReader().Read(ctx, asked...)
}

// An EvidenceReader is for one goroutine that reads the evidence again and again. It is sent, and decodes, only what has changed.
type EvidenceReader struct {
	mirror
	reports map[*mvccpb.KeyValue]*failover.Report
}

// NewEvidenceReader returns one that has read nothing.
func (s *Store) NewEvidenceReader() *EvidenceReader { return &EvidenceReader{mirror: mirror{store: s}} }

// Read is as fresh as [Store.Evidence]. The caller must not change the reports.
func (r *EvidenceReader) Read(ctx context.Context, asked ...fleet.Gateway) (failover.Evidence, error) {
	reads := []clientv3.Op{getPrefix(frontsPrefix), getPrefix(reportsPrefix), getPrefix(hearsayPrefix)}
	presence := getPresence(asked)
	resp, err := r.read(ctx, slices.Concat(reads, presence, getSightings(asked)))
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
	decoded := r.reports
	e.Drained, r.reports = map[string]failover.Report{}, map[*mvccpb.KeyValue]*failover.Report{}
	for _, kv := range results(resp, 1) {
		front := strings.TrimPrefix(string(kv.Key), reportsPrefix)
		f, known := members.FrontNamed(front)
		if !known {
			continue
		}
		report := decoded[kv]
		if report == nil {
			report = new(failover.Report)
			if err := json.Unmarshal(kv.Value, report); err != nil {
				return e, fmt.Errorf("%s: %w", kv.Key, err)
			}
		}
		if r.reports[kv] = report; f.Mode == fleet.Drained {
			e.Drained[front] = *report
		} else {
			e.Fronts[front] = report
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

// verdictsAtOnce keeps a transaction within etcd's default limits.
const verdictsAtOnce = 32

// Record stores verdicts, many in each write, and returns those that it did. It passes over one whose gateway's
// record has changed. One that cannot be undone is stored only if the evidence for it has not changed either.
func (s *Store) Record(ctx context.Context, e failover.Evidence, verdicts ...failover.Verdict) (stored []failover.Verdict, _ error) {
	for batch := range slices.Chunk(verdicts, verdictsAtOnce) {
		some, err := s.In(Generation(e.Generation)).record(ctx, e.Revision, batch)
		if stored = append(stored, some...); err != nil && !errors.Is(err, ErrConflict) {
			return stored, err
		}
	}
	return stored, nil
}

func (s *Store) record(ctx context.Context, evidence int64, verdicts []failover.Verdict) (stored []failover.Verdict, _ error) {
	var reads []clientv3.Op
	for _, v := range verdicts {
		reads = append(reads, clientv3.OpGet(gatewaysPrefix+v.From.Name))
	}
	resp, err := s.txn(ctx, nil, reads...)
	if err != nil {
		return nil, err
	}
	// The first are stored whatever has become of the evidence.
	var writes [2][]clientv3.Op
	var tried [2][]failover.Verdict
	for i, v := range verdicts {
		members, err := withMembers(fleet.Members{}, results(resp, i))
		if err != nil {
			return nil, err
		} else if !slices.Contains(members.Gateways, v.From) {
			continue
		}
		key, kind := gatewaysPrefix+v.From.Name, 0
		conditions := []clientv3.Cmp{unchanged(key, results(resp, i)[0].ModRevision)}
		if v.To.Life != v.From.Life {
			kind = 1
		}
		if v.To.Life == fleet.Dying {
			conditions = append(conditions, unchanged(presentPrefix+v.To.Name, 0))
		}
		writes[kind], tried[kind] = append(writes[kind], clientv3.OpTxn(conditions, []clientv3.Op{putJSON(key, v.To)}, nil)), append(tried[kind], v)
	}
	for kind, conditions := range [][]clientv3.Cmp{nil, {unchangedSince(frontsPrefix, evidence), unchangedSince(reportsPrefix, evidence)}} {
		if len(writes[kind]) == 0 {
			continue
		}
		// A write that changes nothing would still have a new stamp, which every daemon would be sent.
		resp, err := s.txn(ctx, append(conditions, firstCondition(writes[kind][0])), writes[kind]...)
		if err != nil {
			return stored, err
		}
		for i, v := range tried[kind] {
			if resp.Responses[i].GetResponseTxn().GetSucceeded() {
				stored = append(stored, v)
			}
		}
	}
	return stored, nil
}

func firstCondition(txn clientv3.Op) clientv3.Cmp {
	conditions, _, _ := txn.Txn()
	return conditions[0]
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
