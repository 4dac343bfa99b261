package store

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/version"
)

// Revocations are kept among the members, which every daemon remembers. Each has a key of its own, so no stale memory can undo one.

// Revoke stores a revocation. Every daemon and door that can reach the store heeds it within seconds.
func (s *Store) Revoke(ctx context.Context, r fleet.Revocation) error {
	_, err := s.txn(ctx, nil, putRevoked(r)...)
	return err
}

func putRevoked(all ...fleet.Revocation) (ops []clientv3.Op) {
	for _, r := range all {
		ops = append(ops, putJSON(fmt.Sprintf("%s%d/%d/%s", revokedPrefix, r.At, r.Roles, r.Holder), r))
	}
	return ops
}

// withRevocation adds one. Only a wipe deletes them, and no daemon forgets one for that.
func withRevocation(all []fleet.Revocation, value []byte) ([]fleet.Revocation, error) {
	var r fleet.Revocation
	if len(value) == 0 {
		return all, nil
	} else if err := json.Unmarshal(value, &r); err != nil || slices.Contains(all, r) {
		return all, err
	}
	return append(all, r), nil
}

func rulesOf(m fleet.Members) pki.Rules {
	return pki.Rules{NeedRoles: m.Versions.Wire >= version.WireWithRoles, Revoked: m.Revoked}
}

// Heed has the connection's identity judge certificates as those members do. Reading, following or reminding the store does that too.
func (c *connection) Heed(m fleet.Members) { c.id.Heed(rulesOf(m)) }

// RulesIn returns the rules that a store has, for its door. read is as in a [Writer].
func RulesIn(read func(key, end string) []*mvccpb.KeyValue) pki.Rules {
	w := Writer{Read: read}
	versions, _ := withVersions(version.Fleet{}, w.under(versionsPrefix)) // a door may be older than its fleet
	members, _ := withMembers(fleet.Members{}, w.under(revokedPrefix))
	members.Versions = versions
	return rulesOf(members)
}
