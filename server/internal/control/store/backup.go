package store

import (
	"context"
	"errors"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/tidewater/relay/server/internal/core/fleet"
)

// discardIfBackup notices a backup that was restored while the daemon was stopped. That is behind the memory's
// revision, unless it has been written to since. Then it may still list a member that had left by that revision.
func (s *Store) discardIfBackup(ctx context.Context, m Memory) error {
	resp, err := s.txn(ctx, nil, getPrefix(frontsPrefix), getPrefix(gatewaysPrefix))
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
	if resp.Header.Revision < m.Revision || slices.ContainsFunc(stayed.Fronts, frontLeft) || slices.ContainsFunc(stayed.Gateways, gatewayLeft) {
		return errors.Join(ErrLost, s.discard(ctx, s.generation))
	}
	return nil
}
