package store

import (
	"context"
	"errors"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidewater/relay/server/internal/core/fleet"
)

// discardIfBackup notices a backup that was restored while the daemon was stopped. That is behind the memory's
// revision, unless it has been written to since. Then it may still list a member that had left by that revision,
// or never have heard of a front that had come.
func (s *Store) discardIfBackup(ctx context.Context, m Memory) error {
	resp, err := s.txn(ctx, nil, getPrefix(frontsPrefix), getPrefix(gatewaysPrefix), getPrefix(enrolledPrefix))
	if err != nil {
		return err
	}
	older := slices.DeleteFunc(slices.Concat(results(resp, 0), results(resp, 1)), func(kv *mvccpb.KeyValue) bool { return kv.CreateRevision > m.Revision })
	stayed, err := withMembers(fleet.Members{}, older)
	if err != nil {
		return err
	}
	frontLeft := func(f fleet.Front) bool { _, known := m.Members.FrontNamed(f.Name); return !known }
	gatewayLeft := func(g fleet.Gateway) bool { _, known := m.Members.Named(g.Name); return !known }
	enrolled := names(results(resp, 2), enrolledPrefix)
	for _, f := range stayed.Fronts {
		enrolled = append(enrolled, enrolment(f)) // a stored record may be older than enrolments
	}
	neverCame := func(f fleet.Front) bool { return !slices.Contains(enrolled, enrolment(f)) }
	if resp.Header.Revision < m.Revision || slices.ContainsFunc(stayed.Fronts, frontLeft) || slices.ContainsFunc(stayed.Gateways, gatewayLeft) ||
		slices.ContainsFunc(m.Members.Fronts, neverCame) {
		return errors.Join(ErrLost, s.discard(ctx, s.generation))
	}
	return nil
}

func enrolment(f fleet.Front) string { return f.Name + "/" + f.Addr.String() }

// putFront is the only way to write a front's record. Its enrolment outlasts a removal, which tells that from a backup.
func putFront(f fleet.Front) []clientv3.Op {
	return []clientv3.Op{putJSON(frontsPrefix+f.Name, f), clientv3.OpPut(enrolledPrefix+enrolment(f), "")}
}
