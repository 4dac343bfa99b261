package store

import (
	"context"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidewater/relay/server/internal/core/fleet"
)

// A gateway that was drained must stay so though the store loses its record, for
// somebody may be about to cut its power. If it has booted since, only others
// can remember that. Every front does: none passes a drain's barrier without
// having heard that the gateway is draining.

// keepDrained adds a memory to the records of the missing, though a staler one came first.
func (s *Store) keepDrained(ctx context.Context, remembered fleet.Members) error {
	stored, err := s.Members(ctx)
	if err != nil {
		return err
	}
	for _, memory := range remembered.Gateways {
		if g, known := stored.Named(memory.Name); known && g.Recalling(memory) != g {
			if err := s.replace(ctx, g, g.Recalling(memory)); err != nil {
				return err
			}
		}
	}
	return nil
}

// awaitFrontsMemories is for a gateway that has just booted, or may be dead. If the store
// is being restored, it waits until every front has said what it remembers. It returns
// the store for as long as that stays true.
func (s *Store) awaitFrontsMemories(ctx context.Context) (*Store, error) {
	resp, err := s.txn(ctx, nil, clientv3.OpGet(stageKey))
	if err != nil {
		return nil, err
	}
	if s = s.In(resp.generation); stageIn(results(resp, 0)) != fleet.Restoring {
		return s, nil
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if _, err := s.AwaitFronts(ctx); err != nil {
		return nil, fmt.Errorf("%w, and a front may remember this gateway as drained or dead: %w", ErrRestoring, err)
	}
	return s, nil
}
