package store

import (
	"context"

	"github.com/tidewater/relay/server/internal/core/failover"
)

// Begin puts a plan's token and stops, as a planner that is paused would. It returns the rest of its deal.
func (s *Store) Begin(ctx context.Context, p *failover.Plan, buckets uint32) (resume func() error, err error) {
	const token = "paused"
	_, err = s.txn(ctx, nil, putToken(token)...)
	return func() error { return s.deal(ctx, p, token, p.Shares[0], buckets) }, err
}
