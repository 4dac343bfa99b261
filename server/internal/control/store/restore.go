package store

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strconv"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/placement"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// Errors of a store that was lost.
var (
	ErrRestoring  = errors.New("the store lost its contents, and the fleet is still restoring them")
	ErrOtherFleet = errors.New("the store holds another fleet; if 'relay init' was run by mistake, empty the store again")
)

// A Memory is what a daemon knows that an empty store would need.
type Memory struct {
	Generation Generation
	Revision   int64 `json:",omitempty"` // at which it had these Members
	Stamp      Stamp `json:",omitzero"`
	Layout     steering.Layout
	Members    fleet.Members
}

// Take brings m up to date.
func (m *Memory) Take(u Update) {
	m.Generation, m.Revision, m.Stamp, m.Members = u.Generation, u.Revision, u.Stamp, u.Members
}

// Remind returns the store's generation. If m is of another, it first gives the
// store what it lacks, and the highest epoch that the daemon has seen.
//
// A memory may be stale, so of each gateway it says only that it is missing, its mode, and which incarnation has died.
func (s *Store) Remind(ctx context.Context, m Memory, highest func() steering.Epoch) (g Generation, err error) {
	s.Heed(m.Members)
	err = s.confirming(func(s *Store) (err error) { g, err = s.remind(ctx, m, highest); return err })
	return g, err
}

func (s *Store) remind(ctx context.Context, m Memory, highest func() steering.Epoch) (Generation, error) {
	layout, g, err := s.layout(ctx)
	if errors.Is(err, ErrNoFleet) && m.Generation != "" {
		if err = s.recreate(ctx, m); err == nil || errors.Is(err, ErrFleetExists) {
			layout, g, err = s.layout(ctx)
		}
	}
	switch {
	case err != nil:
		return "", err
	case layout.HashKey != m.Layout.HashKey:
		return "", ErrOtherFleet
	case slices.Contains(m.Members.Ended, string(g)):
		return g, s.discard(ctx, g)
	case g == m.Generation:
		if err := s.In(g).discardIfBackup(ctx, m); err != nil {
			return g, err
		}
		return g, s.In(g).repeatVerdicts(ctx, m.Members)
	}
	if err = s.In(g).addMissing(ctx, m, highest()); errors.Is(err, ErrRefused) {
		err = s.In(g).addLate(ctx, m)
	}
	return g, err
}

// addLate is for a memory that comes after the restoration, when the door no longer believes all of it.
func (s *Store) addLate(ctx context.Context, m Memory) error {
	if err := s.inBatches(ctx, append(putEnded(m, fleet.Members{}), putCommits(m.Members.Commits)...)); err != nil {
		return err
	}
	return unlessRefused(s.keepDead(ctx, m.Members))
}

// unlessRefused is for a write that only some nodes may make, and that others will.
func unlessRefused(err error) error {
	if errors.Is(err, ErrRefused) {
		return nil
	}
	return err
}

// repeatVerdicts marks as dying again whoever a backup has brought back to life. If
// one had been declared dead, the backup also lacks the claims of its successors, and would
// have its buckets inherited twice.
func (s *Store) repeatVerdicts(ctx context.Context, remembered fleet.Members) error {
	condemned := slices.DeleteFunc(remembered.WithRemoved(), func(g fleet.Gateway) bool { return g.Life == fleet.Alive })
	if len(condemned) == 0 {
		return nil
	}
	members, err := s.Members(ctx) // once, since every daemon does this, and a sixth of the fleet may be dead
	if err != nil {
		return err
	}
	for _, g := range condemned {
		switch stored, _ := members.Named(g.Name); {
		case stored.Peer != g.Peer:
		case g.Life == fleet.Dead && stored.Life != fleet.Dead:
			return s.discard(ctx, s.generation)
		case stored.Life == fleet.Alive:
			if err := unlessRefused(s.MarkDyingAgain(ctx, g)); err != nil && !errors.Is(err, ErrConflict) {
				return err
			}
		}
	}
	return nil
}

// recreate writes the fronts first, so that no barrier can pass without them, and the dead, so that no front reads the fleet without those.
func (s *Store) recreate(ctx context.Context, m Memory) error {
	first := slices.Concat(putRevoked(m.Members.Revoked...), putKeys(m.Members.Keys), putEnded(m, fleet.Members{}), putFormer(m.Members.FormerFronts...), putMissed(m.Members.Missed...))
	for _, f := range m.Members.Fronts {
		first = append(first, putRememberedFront(f))
	}
	for _, p := range m.Members.Deaths() {
		first = append(first, putBuried(p)...)
	}
	last := []clientv3.Op{
		clientv3.OpPut(stageKey, string(fleet.Restoring)), putVersions(m.Members.Versions),
		// An Init may have got half way.
		clientv3.OpDelete(gatewaysPrefix, clientv3.WithPrefix()), deletePrefix(basesPrefix),
	}
	if m.Members.Balancing {
		last = append(last, clientv3.OpPut(balancingKey, rememberedOn))
	}
	if m.Members.Rolling {
		last = append(last, putRollLost(m.Members.RollTimeout))
	}
	return s.found(ctx, m.Layout, first, last...)
}

func (s *Store) addMissing(ctx context.Context, m Memory, highest steering.Epoch) error {
	remembered := m.Members
	if m.Generation == "" && len(remembered.Gateways)+len(remembered.Fronts) == 0 { // it has just booted
		if stage, err := s.Stage(ctx); err != nil || stage == fleet.Whole {
			return err
		}
	}
	if err := s.keepRevoked(ctx, remembered); err != nil {
		return err
	}
	removed, err := s.keepRemoved(ctx, remembered)
	if err != nil {
		return err
	}
	stored, err := s.keepFormerFronts(ctx, remembered)
	if err != nil {
		return err
	}
	remembered.Gateways = slices.DeleteFunc(slices.Clone(remembered.Gateways), func(g fleet.Gateway) bool { return removed.has(g.AsMissing()) })
	floor := clientv3.OpPut(fmt.Sprintf("%s%010d", floorPrefix, placement.Floor(highest, len(remembered.Ended))), "")
	stage, err := s.Stage(ctx)
	if err != nil {
		return err
	}
	var ops []clientv3.Op
	if stage != fleet.Whole { // or they would do nothing, and the door would refuse them
		for _, untilWhole := range append(putMissed(remembered.Missed...), floor) {
			ops = append(ops, clientv3.OpTxn([]clientv3.Cmp{unchanged(stageKey, 0)}, nil, []clientv3.Op{untilWhole}))
		}
	}
	ops = append(ops, putEnded(m, stored)...)
	ops = append(ops, putCommits(remembered.Commits)...)
	ops = append(ops, putEgress(remembered.Egress)...)
	if remembered.Keys.Serial > stored.Keys.Serial {
		ops = append(ops, putKeys(remembered.Keys)...)
	}
	if !remembered.Balancing && m.Generation != "" && stage != fleet.Whole {
		ops = append(ops, dropRememberedBalancing())
	}
	if remembered.Rolling {
		ops = append(ops, putRollLost(remembered.RollTimeout))
	}
	if !stored.Versions.Reaches(remembered.Versions) {
		ops = append(ops, putVersions(remembered.Versions))
	}
	for _, f := range remembered.Fronts {
		if !stored.IsFormer(f) && !slices.ContainsFunc(stored.Fronts, func(o fleet.Front) bool { return o.Name == f.Name || o.Addr == f.Addr }) {
			ops = append(ops, putRememberedFront(f))
		}
	}
	for _, g := range remembered.Gateways {
		if _, known := stored.Named(g.Name); !known && !stored.WasRemoved(g.Addr) && !stored.JoinedAt(g) {
			ops = append(ops, putMissing(g.AsMissing()))
		}
	}
	if err := s.inBatches(ctx, ops); err != nil {
		return err
	}
	return errors.Join(s.keepDead(ctx, remembered), s.keepDrained(ctx, remembered), s.keepNewerKeys(ctx, remembered.Fronts))
}

// BeginAdoption begins the adoption, once every gateway is back or dead, and
// every front has said whom it remembers. Until then it returns ErrRestoring.
// The caller must have reminded this generation.
func (s *Store) BeginAdoption(ctx context.Context) error {
	resp, err := s.txn(ctx, nil, clientv3.OpGet(stageKey), getPrefix(membersPrefix))
	if err != nil || stageIn(results(resp, 0)) != fleet.Restoring {
		return err
	}
	members, err := withMembers(fleet.Members{}, results(resp, 1))
	if err != nil {
		return err
	}
	if len(members.Missing()) > 0 {
		return ErrRestoring
	}
	s = s.In(resp.generation)
	if _, err := s.AwaitFronts(ctx); err != nil {
		return err
	}
	_, err = s.txn(ctx, []clientv3.Cmp{atStage(fleet.Restoring), unchangedSince(membersPrefix, resp.Header.Revision)},
		clientv3.OpPut(stageKey, string(fleet.Adopting)), deletePrefix(steeredPrefix))
	return err
}

// Skip lets others adopt the buckets of the missing gateways, if those are unheard. Like [Store.BeginAdoption],
// it waits until every front has said whom it remembers, and the caller must have reminded this generation.
// steered is its table, or nil if it has booted since the loss. Then it cannot skip more than can all get copies.
func (s *Store) Skip(ctx context.Context, steered map[netip.Addr][]steering.Bucket) error {
	resp, err := s.txn(ctx, nil, getPrefix(membersPrefix))
	if err != nil {
		return err
	}
	members, err := withMembers(fleet.Members{}, results(resp, 0))
	if err != nil || len(members.Skippable()) == len(members.Skipped()) || steered == nil && (len(members.Skippable()) > fleet.CopiedSkipped || len(members.Agentless()) > 0) {
		return err
	}
	s = s.In(resp.generation)
	if _, err := s.AwaitFronts(ctx); err != nil {
		return err
	}
	conditions := []clientv3.Cmp{atStage(fleet.Restoring), unchangedSince(membersPrefix, resp.Header.Revision)}
	var ops []clientv3.Op
	for _, g := range members.Skippable() {
		if g.Skipped || len(ops) >= maxOps-1 { // the next call goes on
			continue
		}
		g.Skipped = true
		conditions = append(conditions, clientv3.Compare(clientv3.ModRevision(gatewaysPrefix+g.Name), ">", 0)) // it may have been forgotten
		ops = append(ops, putJSON(gatewaysPrefix+g.Name, g), putJSON(steeredPrefix+g.Addr.String(), steeredTo{g.Addr, steered[g.Addr]}))
	}
	_, err = s.txn(ctx, conditions, ops...)
	return err
}

type steeredTo struct {
	Addr    netip.Addr
	Buckets []steering.Bucket
}

func steeredIn(kvs []*mvccpb.KeyValue) (map[steering.Bucket]netip.Addr, error) {
	steered := map[steering.Bucket]netip.Addr{}
	for _, kv := range kvs {
		var to steeredTo
		if err := json.Unmarshal(kv.Value, &to); err != nil {
			return nil, fmt.Errorf("%s: %w", kv.Key, err)
		}
		for _, b := range to.Buckets {
			steered[b] = to.Addr
		}
	}
	return steered, nil
}

// EndAdoption says that every bucket has a living owner again.
func (s *Store) EndAdoption(ctx context.Context) error {
	_, err := s.txn(ctx, []clientv3.Cmp{atStage(fleet.Adopting)}, clientv3.OpDelete(stageKey))
	return err
}

// Stage returns how far the store has been restored.
func (s *Store) Stage(ctx context.Context) (fleet.Stage, error) {
	resp, err := s.txn(ctx, nil, clientv3.OpGet(stageKey))
	if err != nil {
		return fleet.Whole, err
	}
	return stageIn(results(resp, 0)), nil
}

func atStage(stage fleet.Stage) clientv3.Cmp {
	return clientv3.Compare(clientv3.Value(stageKey), "=", string(stage))
}

func stageIn(kvs []*mvccpb.KeyValue) fleet.Stage {
	for _, kv := range slices.Backward(kvs) {
		if string(kv.Key) == stageKey {
			return fleet.Stage(kv.Value)
		}
	}
	return fleet.Whole
}

// floorIn returns the highest of the floors, which come in order.
func floorIn(kvs []*mvccpb.KeyValue) (steering.Epoch, error) {
	floors := names(kvs, floorPrefix)
	if len(floors) == 0 {
		return 0, nil
	}
	floor, err := strconv.ParseUint(floors[len(floors)-1], 10, 32)
	return steering.Epoch(floor), err
}
