package store

import (
	"context"
	"errors"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// silentAfter outlasts a request that times out, and the next one to another member.
const silentAfter = time.Second + 2*requestTimeout

// Reachable reports whether a majority of the store has answered lately.
// Whoever follows the store asks it something every second.
func (c *connection) Reachable() bool {
	at := c.answered.Load()
	return at != nil && time.Since(*at) < silentAfter
}

// Ping is Reachable for this very moment.
func (s *Store) Ping(ctx context.Context) bool {
	_, err := s.txn(ctx, nil)
	return !errors.Is(err, ErrUnreachable)
}

// TryWrite says why the store takes no writes, if so. Its own goes through the members' logs and past their quota, but changes nothing.
func (s *Store) TryWrite(ctx context.Context) error {
	_, err := s.commit(ctx, []clientv3.Cmp{unchanged(generationKey, -1)}, []clientv3.Op{clientv3.OpPut(neverKey, "")})
	return err
}

// KeepTryingWrites informs WriteTrouble until ctx ends.
func (s *Store) KeepTryingWrites(ctx context.Context) {
	for pause := time.Duration(0); ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(pause):
		}
		err := s.TryWrite(ctx)
		if err != nil {
			err = s.TryWrite(ctx) // of another member, if that one has just failed
		}
		if pause = silentAfter; err != nil {
			pause = time.Second
		}
		s.writes.Store(&err)
	}
}

// WriteTrouble is the latest outcome of KeepTryingWrites.
func (c *connection) WriteTrouble() error {
	if err := c.writes.Load(); err != nil {
		return *err
	}
	return nil
}
