package store

import (
	"context"
	"encoding/json"
	"fmt"
	"net/url"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/version"
)

// Revocations are kept among the members, which every daemon remembers. Each has a key of its own, so no stale memory can undo one.

// Revoke stores a revocation. Every daemon and door that can reach the store heeds it within seconds.
func (s *Store) Revoke(ctx context.Context, r fleet.Revocation) error {
	earlier := clientv3.OpDelete(revokedKey(fleet.Revocation{Holder: r.Holder, Roles: r.Roles}), clientv3.WithRange(revokedKey(r)))
	_, err := s.txn(ctx, nil, append(putRevoked(r), earlier)...)
	return err
}

func revokedKey(r fleet.Revocation) string {
	return fmt.Sprintf("%s%s@%d@%012d", revokedPrefix, url.QueryEscape(r.Holder), r.Roles, r.At)
}

func putRevoked(all ...fleet.Revocation) (ops []clientv3.Op) {
	for _, r := range all {
		ops = append(ops, putJSON(revokedKey(r), r))
	}
	return ops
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

// StampIn returns that of a store's members, which changes whenever its rules do.
func StampIn(read func(key, end string) []*mvccpb.KeyValue) Stamp {
	for _, kv := range read(membersStampKey, "") {
		return stampOf(kv)
	}
	return Stamp{}
}

// RulesIn returns the rules that a store has, for its door. read is as in a [Writer].
func RulesIn(read func(key, end string) []*mvccpb.KeyValue) pki.Rules {
	w := Writer{Read: read}
	versions, _ := withVersions(version.Fleet{}, w.under(versionsPrefix)) // a door may be older than its fleet
	members, _ := withMembers(fleet.Members{}, w.under(revokedPrefix))
	members.Versions = versions
	return rulesOf(members)
}
