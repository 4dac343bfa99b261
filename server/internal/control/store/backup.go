package store

import (
	"context"
	"errors"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidewater/relay/server/internal/core/fleet"
)

// A Stamp tells one change of the members from any other, in any history.
type Stamp struct {
	Text     string
	Count    int64 // of the changes in this generation
	Revision int64
}

func stampOf(kv *mvccpb.KeyValue) Stamp { return Stamp{string(kv.Value), kv.Version, kv.ModRevision} }

// lacks reports whether the store's history is surely without that change.
func (s *Store) lacks(ctx context.Context, change Stamp) (bool, error) {
	if change == (Stamp{}) {
		return false, nil
	}
	then, err := s.stampAt(ctx, change.Revision)
	switch {
	case errors.Is(err, rpctypes.ErrFutureRev):
		return true, nil
	case errors.Is(err, rpctypes.ErrCompacted):
		now, err := s.stampAt(ctx, 0)
		return now != change && (now.Count <= change.Count || now.Revision <= change.Revision), err
	}
	return then != change, err
}

// stampAt takes 0 for the latest revision.
func (s *Store) stampAt(ctx context.Context, revision int64) (Stamp, error) {
	resp, err := s.txn(ctx, nil, clientv3.OpGet(membersStampKey, clientv3.WithRev(revision)))
	if err != nil || len(results(resp, 0)) == 0 {
		return Stamp{}, err
	}
	return stampOf(results(resp, 0)[0]), nil
}

// putEnded tells a later generation of m's, and of those before that. So a daemon that has booted since knows their backups too.
func putEnded(m Memory, stored fleet.Members) (ops []clientv3.Op) {
	for _, g := range append(slices.Clip(m.Members.Ended), string(m.Generation)) {
		if g != "" && !slices.Contains(stored.Ended, g) {
			ops = append(ops, putJSON(endedPrefix+g, g))
		}
	}
	return ops
}

// discardIfBackup notices a backup that was restored while the daemon was stopped. That is behind the memory's
// revision, unless it has been written to since. Then it still lacks the memory's stamp. An older release writes none, but
// the backup may list a member that had left by that revision, or never have heard of a front that had come.
func (s *Store) discardIfBackup(ctx context.Context, m Memory) error {
	if lacks, err := s.lacks(ctx, m.Stamp); err != nil {
		return err
	} else if lacks {
		return s.discard(ctx, s.generation)
	}
	l, _, err := s.list(ctx)
	if err != nil {
		return err
	}
	gateways := clientv3.OpGet(neverKey)
	if !slices.EqualFunc(l.members.Gateways, m.Members.Gateways, func(a, b fleet.Gateway) bool { return a.Name == b.Name }) {
		gateways = getPrefix(gatewaysPrefix)
	}
	resp, err := s.txn(ctx, nil, getPrefix(frontsPrefix), gateways, getPrefix(enrolledPrefix))
	if err != nil {
		return err
	}
	older := slices.DeleteFunc(slices.Concat(results(resp, 0), results(resp, 1)), func(kv *mvccpb.KeyValue) bool { return kv.CreateRevision > m.Revision })
	stayed, err := withMembers(fleet.Members{}, older)
	if err != nil {
		return err
	}
	frontLeft := func(f fleet.Front) bool { _, known := m.Members.FrontNamed(f.Name); return !known }
	remembered := map[string]bool{}
	for _, g := range m.Members.Gateways {
		remembered[g.Name] = true
	}
	gatewayLeft := func(g fleet.Gateway) bool { return !remembered[g.Name] }
	enrolled := names(results(resp, 2), enrolledPrefix)
	for _, f := range stayed.Fronts {
		enrolled = append(enrolled, enrolment(f)) // a stored record may be older than enrolments
	}
	neverCame := func(f fleet.Front) bool { return !slices.Contains(enrolled, enrolment(f)) }
	if resp.Header.Revision < m.Revision || slices.ContainsFunc(stayed.Fronts, frontLeft) || slices.ContainsFunc(stayed.Gateways, gatewayLeft) ||
		slices.ContainsFunc(m.Members.Fronts, neverCame) {
		return s.discard(ctx, s.generation)
	}
	return nil
}

func enrolment(f fleet.Front) string { return f.Name + "/" + f.Addr.String() }

// putFront is the only way to write a front's record. Its enrolment outlasts a removal, which tells that from a backup.
func putFront(f fleet.Front) []clientv3.Op {
	return []clientv3.Op{putJSON(frontsPrefix+f.Name, f), clientv3.OpPut(enrolledPrefix+enrolment(f), "")}
}
