package store

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"net/url"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/version"
)

// Revocations are kept among the members, which every daemon remembers. Each has a key of its own, so no stale memory can undo one.

// Revoke stores a revocation. Every daemon and door that can reach the store heeds it within seconds.
func (s *Store) Revoke(ctx context.Context, r fleet.Revocation) error {
	_, err := s.txn(ctx, nil, revoke(r)...)
	return err
}

func revoke(all ...fleet.Revocation) (ops []clientv3.Op) {
	for _, r := range all {
		ops = append(ops, clientv3.OpDelete(revokedKey(fleet.Revocation{Holder: r.Holder, Roles: r.Roles}), clientv3.WithRange(revokedKey(r))))
	}
	return append(putRevoked(all...), ops...)
}

func revokedOf(holder string) string { return revokedPrefix + url.QueryEscape(holder) + "@" }

func revokedKey(r fleet.Revocation) string {
	return fmt.Sprintf("%s%d@%012d", revokedOf(r.Holder), r.Roles, r.At)
}

func putRevoked(all ...fleet.Revocation) (ops []clientv3.Op) {
	for _, r := range all {
		ops = append(ops, putJSON(revokedKey(r), r))
	}
	return ops
}

// keepRevoked stores the revocations that are remembered, before anything else of that memory.
//
// A removed host may have reached the empty store first, and put itself back. Any later node at its address would have brought that
// revocation with it. So a record that is there without it is the removed host's, and goes in the write that shuts that host out.
func (s *Store) keepRevoked(ctx context.Context, remembered fleet.Members) error {
	for {
		l, _, err := s.list(ctx)
		if err != nil {
			return err
		}
		var ops []clientv3.Op
		var same []clientv3.Cmp
		forgotten := map[string]bool{}
		for _, r := range remembered.Revoked {
			if l.members.Revoked.Covers(r) || len(ops) >= maxOps/2 {
				continue
			}
			ops = append(ops, putRevoked(r)...)
			addr, err := netip.ParseAddr(r.Holder)
			if err != nil || l.stage == fleet.Whole {
				continue
			}
			same = []clientv3.Cmp{unchangedSince(gatewaysPrefix, l.at.Number), unchangedSince(frontsPrefix, l.at.Number)}
			if g, found := l.members.At(addr); found && r.Roles.HasAny(fleet.GatewayRole) && remembered.HasRemovedGateway(addr) && !forgotten[gatewaysPrefix+g.Name] {
				ops, forgotten[gatewaysPrefix+g.Name] = append(ops, forgetGateway(g)...), true
			}
			if f, found := l.members.FrontAt(addr); found && r.Roles.HasAny(fleet.FrontRole) && remembered.HasRemovedFront(addr) && !forgotten[frontsPrefix+f.Name] {
				ops, forgotten[frontsPrefix+f.Name] = append(ops, forgetFront(f)...), true
			}
		}
		if len(ops) == 0 {
			return nil
		} else if _, err := s.In(l.at.Generation).txn(ctx, same, ops...); err != nil && !errors.Is(err, ErrConflict) {
			return err
		}
	}
}

// withRevocation ignores a deletion, which comes with a later one, or with a wipe.
func withRevocation(all []fleet.Revocation, value []byte) ([]fleet.Revocation, error) {
	if len(value) == 0 {
		return all, nil
	}
	var r fleet.Revocation
	err := json.Unmarshal(value, &r)
	return append(all, r), err
}

func rulesOf(m fleet.Members) pki.Rules {
	return pki.Rules{NeedRoles: m.Versions.Wire >= version.WireWithRoles, Revoked: m.Revoked}
}

// Heed has the connection's identity judge certificates as those members do. Reading, following or reminding the store does that too.
func (c *connection) Heed(m fleet.Members) { c.id.Heed(rulesOf(m)) }

// Stamp returns that of the members, which changes whenever the rules do.
func (v *View) Stamp() Stamp {
	for _, kv := range v.read(membersStampKey, "") {
		return stampOf(kv)
	}
	return Stamp{}
}

// Rules returns those that the store has. It takes each record by itself, so that a damaged one hides no other.
func (v *View) Rules() (rules pki.Rules) {
	var m fleet.Members
	for _, kv := range v.read(versionsPrefix, clientv3.GetPrefixRangeEnd(versionsPrefix)) {
		m.Versions, _ = withVersions(m.Versions, []*mvccpb.KeyValue{kv}) // a door may be older than its fleet
	}
	var revoked []fleet.Revocation
	for _, kv := range v.read(revokedPrefix, clientv3.GetPrefixRangeEnd(revokedPrefix)) {
		if r, ok := revocationAt(string(kv.Key)); ok {
			revoked = append(revoked, r)
		}
	}
	m.Revoked = m.Revoked.With(revoked...)
	return rulesOf(m)
}

// revocationAt is the inverse of revokedKey.
func revocationAt(key string) (r fleet.Revocation, ok bool) {
	holder, rest, _ := strings.Cut(strings.TrimPrefix(key, revokedPrefix), "@")
	r.Holder, _ = url.QueryUnescape(holder)
	_, _ = fmt.Sscanf(rest, "%d@%d", &r.Roles, &r.At) // if either fails, the keys differ
	return r, revokedKey(r) == key
}

// RelyOnRules adds to the view's conditions that the store has no newer rule for a certificate with those holders.
func (v *View) RelyOnRules(holders []string) {
	v.relyOn(unchangedSince(versionsPrefix, v.Revision))
	for _, holder := range holders {
		v.relyOn(unchangedSince(revokedOf(holder), v.Revision))
	}
}

// TellsKeys reports whether the events of a watch have the keys of the signals.
func TellsKeys(events []*mvccpb.Event) bool {
	return slices.ContainsFunc(events, func(e *mvccpb.Event) bool { return bytes.HasPrefix(e.Kv.Key, []byte(keysPrefix)) })
}
