package store

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/core/version"
)

// ErrFleetExists is Init's refusal.
var ErrFleetExists = errors.New("the store already holds a fleet")

// Init creates a fleet, in which gateways[i] starts out with holdings[i].
// A new store may still be starting, so it keeps trying until ctx ends.
func (s *Store) Init(ctx context.Context, layout steering.Layout, gateways []fleet.Gateway, holdings []steering.Holdings) error {
	var ops []clientv3.Op
	for i, g := range gateways {
		ops = append(ops, putJSON(gatewaysPrefix+g.Name, g), putBase(holdings[i]))
	}
	var stored steering.Layout
	var err error
	_ = Retry(ctx, func() error {
		if stored, err = s.Layout(ctx); errors.Is(err, ErrNoFleet) {
			// If this gets no answer it may still have worked. The next reading tells.
			stored, err = layout, s.found(ctx, layout, ops, append(putKeys(layout.FirstKeys()), putVersions(version.Newest()))...)
		}
		if errors.Is(err, ErrUnreachable) || errors.Is(err, ErrFleetExists) {
			return err
		}
		return nil
	})
	if err == nil && stored.HashKey != layout.HashKey {
		return ErrFleetExists
	}
	return err
}

// found starts a generation in an empty store. Nobody looks at what it writes
// first until the generation is there, which comes in one write with the last.
func (s *Store) found(ctx context.Context, layout steering.Layout, first []clientv3.Op, last ...clientv3.Op) error {
	last = append(last, putJSON(layoutKey, layout), putNewGeneration())
	for _, ops := range append(batches(first), last) {
		if resp, err := s.commit(ctx, []clientv3.Cmp{unchanged(generationKey, 0)}, ops); err != nil {
			return err
		} else if !resp.Succeeded {
			return ErrFleetExists
		}
	}
	return nil
}

// AwaitLayout returns the fleet's layout, as soon as there is a store with a fleet in it.
func (s *Store) AwaitLayout(ctx context.Context, log *slog.Logger) (layout steering.Layout, err error) {
	said := ""
	ctx, giveUp := context.WithCancel(ctx)
	defer giveUp()
	err = Retry(ctx, func() error {
		if layout, err = s.Layout(ctx); errors.As(err, new(version.Mismatch)) {
			giveUp()
		} else if err != nil && err.Error() != said {
			said = err.Error()
			log.Info("waiting for the store", "error", err)
		}
		return err
	})
	return layout, err
}

// Layout returns the fleet's layout, or ErrNoFleet.
func (s *Store) Layout(ctx context.Context) (steering.Layout, error) {
	layout, _, err := s.layout(ctx)
	return layout, err
}

func (s *Store) layout(ctx context.Context) (layout steering.Layout, g Generation, err error) {
	resp, err := s.txn(ctx, nil, clientv3.OpGet(layoutKey), getPrefix(versionsPrefix), getPrefix(egressPrefix))
	if err != nil {
		return layout, "", err
	}
	kvs := results(resp, 0)
	if len(kvs) == 0 {
		return layout, "", ErrNoFleet
	}
	if _, err := withVersions(version.Fleet{}, results(resp, 1)); err != nil {
		return layout, "", err
	}
	if err := json.Unmarshal(kvs[0].Value, &layout); err != nil {
		return layout, "", fmt.Errorf("%s: %w", layoutKey, err)
	}
	layout.Egress, err = withEgress(layout.Egress, results(resp, 2)...)
	return layout, resp.generation, err
}
