package store

import (
	"context"
	"errors"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// RemindAfterBoot is Remind with what a node knew before it booted, of which own is its own record.
// That may be months old, so it says nothing of others to a store that has been restored without it.
// It calls outdated if the node has lived since.
func (s *Store) RemindAfterBoot(ctx context.Context, m Memory, own fleet.Members, outdated func()) error {
	s.Heed(m.Members)
	if m.Generation == "" {
		return s.joinSecondFleet(ctx, m.Members, len(own.Gateways) > 0)
	}
	resp, err := s.txn(ctx, nil, clientv3.OpGet(stageKey))
	g := resp.generation
	if errors.Is(err, ErrNoFleet) ||
		err == nil && (g == m.Generation || slices.Contains(m.Members.Ended, string(g)) || stageIn(results(resp, 0)) == fleet.Restoring) {
		noEpoch := func() steering.Epoch { return 0 }
		if g, err = s.Remind(ctx, m, noEpoch); errors.Is(err, ErrLost) {
			// It has emptied a backup, and may be the only one that can put the fleet in its place.
			g, err = s.Remind(context.WithoutCancel(ctx), m, noEpoch)
		}
	}
	if err != nil {
		return err
	}
	stored, err := s.In(g).Members(ctx)
	if stored.Outdate(own) {
		outdated()
	}
	if err != nil || g == m.Generation {
		return err
	}
	for _, f := range own.Fronts {
		err = errors.Join(err, s.In(g).keepFrontDrained(ctx, f))
	}
	return errors.Join(err, unlessRefused(s.In(g).keepDrained(ctx, own)))
}

// ErrFounding is for a node that has outlived its fleet's store, and that the new "relay init" did not name.
var ErrFounding = errors.New("the fleet has been founded again, and this node waits for one of the gateways that 'relay init' named, which may know that it was removed")

// joinSecondFleet is for a node that remembers an earlier fleet with these VIPs. Only the named gateways can bring that one's revocations.
func (s *Store) joinSecondFleet(ctx context.Context, remembered fleet.Members, isGateway bool) error {
	if err := unlessRefused(s.keepRevoked(ctx, remembered)); err != nil {
		return err
	}
	m, err := s.Members(ctx)
	opens := func(g fleet.Gateway) bool {
		return g.Incarnation != fleet.NeverBooted || isGateway && s.id.Certificate().VerifyHostname(g.Addr.String()) == nil
	}
	if err == nil && len(m.Gateways) > 0 && !slices.ContainsFunc(m.Gateways, opens) {
		return ErrFounding
	}
	return err
}

func (s *Store) keepFrontDrained(ctx context.Context, remembered fleet.Front) error {
	all, err := s.Fronts(ctx)
	stored, _ := all.FrontNamed(remembered.Name)
	if err != nil || stored.Addr != remembered.Addr || stored.Mode != fleet.Serving || remembered.Mode == fleet.Serving {
		return err
	}
	stored.Mode, stored.WasDrained = fleet.Draining, remembered.Mode == fleet.Drained || remembered.WasDrained
	return all.Put(ctx, stored)
}
