package store

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// Members returns who is in the fleet.
func (s *Store) Members(ctx context.Context) (fleet.Members, error) {
	l, _, err := s.list(ctx)
	if err != nil {
		return fleet.Members{}, err
	}
	return withMembers(l.members, nil) // a copy
}

// Named returns members that have only the named gateway, if it is known, and the fronts.
func (s *Store) Named(ctx context.Context, gateway string) (fleet.Members, error) {
	resp, err := s.txn(ctx, nil, getPrefix(versionsPrefix), getPrefix(frontsPrefix), clientv3.OpGet(gatewaysPrefix+gateway), getPrefix(revokedPrefix))
	if err != nil {
		return fleet.Members{}, err
	}
	m, err := withMembers(fleet.Members{}, slices.Concat(results(resp, 0), results(resp, 1), results(resp, 2), results(resp, 3)))
	s.Heed(m)
	return m, err
}

func results(resp answer, op int) []*mvccpb.KeyValue {
	return resp.Responses[op].GetResponseRange().GetKvs()
}

// withMembers returns a copy of m with kvs applied. An empty value is a deletion.
func withMembers(m fleet.Members, kvs []*mvccpb.KeyValue) (_ fleet.Members, err error) {
	if m.Versions, err = withVersions(m.Versions, kvs); err != nil {
		return m, err
	}
	m.Gateways, m.Fronts, m.Removed = slices.Clone(m.Gateways), slices.Clone(m.Fronts), slices.Clone(m.Removed)
	m.Gone, m.Buried, m.Commits = slices.Clone(m.Gone), slices.Clone(m.Buried), slices.Clone(m.Commits)
	m.FormerFronts, m.Ended, m.Missed = slices.Clone(m.FormerFronts), slices.Clone(m.Ended), slices.Clone(m.Missed)
	var revoked []fleet.Revocation
	for _, kv := range kvs {
		if name, ok := strings.CutPrefix(string(kv.Key), gatewaysPrefix); ok {
			m.Gateways, err = withRecord(m.Gateways, fleet.Gateway{Name: name}, kv.Value, func(g fleet.Gateway) string { return g.Name })
		} else if name, ok := strings.CutPrefix(string(kv.Key), frontsPrefix); ok {
			m.Fronts, err = withRecord(m.Fronts, fleet.Front{Name: name}, kv.Value, func(f fleet.Front) string { return f.Name })
		} else if text, ok := strings.CutPrefix(string(kv.Key), removedPrefix); ok {
			addr, _ := netip.ParseAddr(text)
			m.Removed, err = withRecord(m.Removed, fleet.Gateway{Peer: steering.Peer{Addr: addr}}, kv.Value, func(g fleet.Gateway) string { return g.Addr.String() })
		} else if strings.HasPrefix(string(kv.Key), gonePrefix) {
			m.Gone, err = withPeer(m.Gone, kv.Value)
		} else if strings.HasPrefix(string(kv.Key), buriedPrefix) {
			m.Buried, err = withPeer(m.Buried, kv.Value)
		} else if name, ok := strings.CutPrefix(string(kv.Key), formerPrefix); ok {
			m.FormerFronts, err = withRecord(m.FormerFronts, parseFormer(name), kv.Value, formerName)
		} else if name, ok := strings.CutPrefix(string(kv.Key), endedPrefix); ok {
			m.Ended, err = withRecord(m.Ended, name, kv.Value, func(name string) string { return name })
		} else if addr, ok := strings.CutPrefix(string(kv.Key), missedPrefix); ok {
			m.Missed, err = withRecord(m.Missed, addr, kv.Value, func(addr string) string { return addr })
		} else if strings.HasPrefix(string(kv.Key), commitsPrefix) {
			m.Commits, err = withCommit(m.Commits, kv)
		} else if strings.HasPrefix(string(kv.Key), revokedPrefix) {
			revoked, err = withRevocation(revoked, kv.Value)
		} else if strings.HasPrefix(string(kv.Key), keysPrefix) {
			m.Keys, err = withKeys(m.Keys, kv.Value)
		} else if strings.HasPrefix(string(kv.Key), egressPrefix) {
			m.Egress, err = withEgress(m.Egress, kv)
		} else if string(kv.Key) == rollTimeoutKey {
			m.RollTimeout = rollTimeoutIn(kv)
		} else if string(kv.Key) == balancingKey {
			m.Balancing = len(kv.Value) > 0
		} else if string(kv.Key) == rollingKey {
			m.Rolling = len(kv.Value) > 0
		}
		if err != nil {
			return m, fmt.Errorf("%s: %w", kv.Key, err)
		}
	}
	m.Revoked = m.Revoked.With(revoked...)
	return m, nil
}

func withRecord[T any](sorted []T, record T, value []byte, name func(T) string) ([]T, error) {
	i, found := slices.BinarySearchFunc(sorted, record, func(a, b T) int { return cmp.Compare(name(a), name(b)) })
	end := i
	if found {
		end++
	}
	if len(value) == 0 {
		return slices.Delete(sorted, i, end), nil
	}
	err := json.Unmarshal(value, &record)
	return slices.Replace(sorted, i, end, record), err
}
