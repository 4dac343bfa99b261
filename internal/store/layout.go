package store

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidewater/relay/internal/fleet"
	"github.com/tidewater/relay/internal/steering"
)

// Errors about the fleet as a whole.
var (
	ErrNoFleet     = errors.New("the store holds no fleet; create one with 'relay init'")
	ErrFleetExists = errors.New("the store already holds a fleet")
)

// Init creates a fleet, in which gateways[i] starts out with holdings[i].
func (s *Store) Init(ctx context.Context, layout steering.Layout, gateways []fleet.Gateway, holdings []steering.Holdings) error {
	var ops []clientv3.Op
	for i, g := range gateways {
		ops = append(ops, putJSON(gatewaysPrefix+g.Name, g), putHoldings(holdings[i]))
	}
	// The layout goes last, because nobody looks at the rest without it.
	ops = append(ops, putJSON(layoutKey, layout))
	for chunk := range slices.Chunk(ops, 64) {
		_, err := s.txn(ctx, []clientv3.Cmp{unchanged(layoutKey, 0)}, chunk...)
		if errors.Is(err, ErrConflict) {
			return ErrFleetExists
		} else if err != nil {
			return err
		}
	}
	return nil
}

// AwaitLayout returns the fleet's layout, as soon as there is a store with a fleet in it.
func (s *Store) AwaitLayout(ctx context.Context, log *slog.Logger) (layout steering.Layout, err error) {
	said := ""
	err = Retry(ctx, func() error {
		if layout, err = s.Layout(ctx); err != nil && err.Error() != said {
			said = err.Error()
			log.Info("waiting for the store", "because", err)
		}
		return err
	})
	return layout, err
}

// Layout returns the fleet's layout, or ErrNoFleet.
func (s *Store) Layout(ctx context.Context) (steering.Layout, error) {
	var layout steering.Layout
	resp, err := s.txn(ctx, nil, clientv3.OpGet(layoutKey))
	if err != nil {
		return layout, err
	}
	kvs := results(resp, 0)
	if len(kvs) == 0 {
		return layout, ErrNoFleet
	}
	if err := json.Unmarshal(kvs[0].Value, &layout); err != nil {
		return layout, fmt.Errorf("%s: %w", layoutKey, err)
	}
	return layout, nil
}
