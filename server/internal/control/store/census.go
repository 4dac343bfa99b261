package store

import (
	"cmp"
	"context"
	"strings"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/placement"
)

// Census reads the whole fleet at one revision, and returns that too. In a
// large fleet it is megabytes, so it is for planners. While gateways are missing it
// returns ErrRestoring, unless they are skipped.
func (s *Store) Census(ctx context.Context, buckets uint32) (c placement.Census, revision int64, err error) {
	if stage, err := s.Stage(ctx); err != nil {
		return c, 0, err
	} else if stage == fleet.Restoring {
		members, err := s.Members(ctx)
		if err != nil || len(members.Skipped()) == 0 {
			return c, 0, cmp.Or(err, ErrRestoring) // spare the store the rest
		}
	}
	resp, err := s.txn(ctx, nil, getPrefix(membersPrefix), getPrefix(basesPrefix), getPrefix(presentPrefix), getPrefix(floorPrefix), getPrefix(changesPrefix), getPrefix(steeredPrefix))
	if err != nil {
		return c, 0, err
	}
	stage := stageIn(results(resp, 0))
	c.Adopting = stage != fleet.Whole
	if c.Floor, err = floorIn(results(resp, 3)); err != nil {
		return c, 0, err
	}
	if c.Members, err = withMembers(fleet.Members{}, results(resp, 0)); err != nil {
		return c, 0, err
	}
	if stage == fleet.Restoring && len(c.Members.Skipped()) == 0 {
		return placement.Census{}, 0, ErrRestoring
	}
	for _, kv := range results(resp, 2) {
		c.Present = append(c.Present, strings.TrimPrefix(string(kv.Key), presentPrefix))
	}
	if c.Steered, err = steeredIn(results(resp, 5)); err != nil {
		return c, 0, err
	}
	c.Holdings, err = holdingsIn(results(resp, 1), results(resp, 4), buckets)
	return c, resp.Header.Revision, err
}
