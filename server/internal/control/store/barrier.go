package store

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// Progress is a front's answer to a barrier.
type Progress struct {
	Reached Revision     // it steers by everything up to this
	Unheard []string     // the other fronts that do not answer its pings
	Steered []netip.Addr // the gateways that are not serving, and to which it still steers some bucket
}

// A report is Progress as it is stored.
type report struct {
	Reached int64
	Unheard []string     `json:",omitempty"`
	Steered []netip.Addr `json:",omitempty"`
}

// ReportProgress stores a front's answer.
func (s *Store) ReportProgress(ctx context.Context, front string, p Progress) error {
	_, err := s.In(p.Reached.Generation).txn(ctx, nil, putJSON(progressPrefix+front, report{p.Reached.Number, p.Unheard, p.Steered}))
	return err
}

// SetBarrier asks every front to report when it has applied the revision returned.
func (s *Store) SetBarrier(ctx context.Context) (Revision, error) { return s.setBarrier(ctx) }

func (s *Store) setBarrier(ctx context.Context, conditions ...clientv3.Cmp) (Revision, error) {
	resp, err := s.txn(ctx, conditions, putBarrier())
	if errors.Is(err, ErrConflict) {
		return Revision{}, ErrRestoring
	} else if err != nil {
		return Revision{}, err
	}
	return resp.revision(), nil
}

func putBarrier() clientv3.Op { return clientv3.OpPut(barrierKey, "set") }

// AwaitFronts returns once every front that is not drained has applied all that was
// stored before the call, or is heard by none that has. It returns the latter.
func (s *Store) AwaitFronts(ctx context.Context) (unheard []fleet.Front, err error) {
	return s.awaitFronts(ctx, netip.Addr{}, s.SetBarrier)
}

// AwaitSteering is AwaitFronts for claims. If the store loses them, it waits
// until they are all back. The fronts then also remember the commits that the caller leaves.
// It returns [ErrSteered] if one of them then steers a bucket to emptied, which may be the zero address.
func (s *Store) AwaitSteering(ctx context.Context, emptied netip.Addr, leaves ...steering.Commit) (unheard []fleet.Front, err error) {
	return s.awaitFronts(ctx, emptied, func(ctx context.Context) (Revision, error) {
		sameGeneration, err := s.leaveCommits(ctx, leaves)
		if err != nil {
			return Revision{}, err
		}
		return sameGeneration.setBarrier(ctx, unchanged(stageKey, 0))
	})
}

// ErrSteered says that a gateway has given up a bucket for which no other has published a claim.
var ErrSteered = errors.New("some buckets that it has given up have no new owner yet, so their packets still come here; see that another gateway is serving")

// StaleFronts is the error that names those which hold a barrier up.
type StaleFronts []fleet.Front

func (s StaleFronts) Error() string {
	names := make([]string, len(s))
	for i, f := range s {
		names[i] = f.Name
	}
	return fmt.Sprintf("these fronts may still steer by old claims: %s; give each its daemon and the store, or drain it, or power it off",
		strings.Join(names, ", "))
}

func (s *Store) awaitFronts(ctx context.Context, emptied netip.Addr, set func(context.Context) (Revision, error)) (unheard []fleet.Front, _ error) {
	var barrier Revision
	var trouble error
	for pause := 2 * time.Millisecond; ctx.Err() == nil; pause = min(2*pause, 100*time.Millisecond) {
		var err error
		if barrier == (Revision{}) {
			barrier, err = set(ctx)
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
		}
		if err == nil {
			unheard, err = s.checkFronts(ctx, barrier, emptied)
		}
		if err == nil {
			return unheard, nil
		} else if errors.Is(err, ErrSteered) {
			return nil, err // a front answers each barrier once
		} else if errors.Is(err, ErrLost) && s.generation != "" {
			return nil, err // the generation that the caller is in never comes back
		} else if errors.Is(err, ErrLost) {
			barrier = Revision{}
		}
		if ctx.Err() == nil {
			trouble = err
		}
	}
	return nil, cmp.Or(trouble, ctx.Err())
}

func (s *Store) checkFronts(ctx context.Context, barrier Revision, emptied netip.Addr) (unheard []fleet.Front, err error) {
	resp, err := s.In(barrier.Generation).txn(ctx, nil, getPrefix(frontsPrefix), getPrefix(progressPrefix))
	if err != nil {
		return nil, err
	}
	passed := map[string]report{}
	for _, kv := range results(resp, 1) {
		if r := (report{}); json.Unmarshal(kv.Value, &r) == nil && r.Reached >= barrier.Number {
			passed[strings.TrimPrefix(string(kv.Key), progressPrefix)] = r
		}
	}
	members, err := withMembers(fleet.Members{}, results(resp, 0))
	if err != nil {
		return nil, err
	}
	var stale StaleFronts
	for _, f := range members.Fronts {
		if r, done := passed[f.Name]; f.Mode != fleet.Drained && slices.Contains(r.Steered, emptied) {
			return nil, fmt.Errorf("%w (%s sends them)", ErrSteered, f.Name)
		} else if done || f.Mode == fleet.Drained {
			continue
		} else if heardByNone(f, passed) {
			unheard = append(unheard, f)
		} else {
			stale = append(stale, f)
		}
	}
	if len(stale) > 0 {
		return nil, stale
	}
	return unheard, nil
}

// AnotherHasPassed reports whether a front other than self has applied all up to a barrier, or there is no other.
func (s *Store) AnotherHasPassed(ctx context.Context, self string, barrier Revision) (bool, error) {
	resp, err := s.In(barrier.Generation).txn(ctx, nil, getPrefix(frontsPrefix), getPrefix(progressPrefix))
	if err != nil {
		return false, err
	}
	for _, kv := range results(resp, 1) {
		if r := (report{}); string(kv.Key) != progressPrefix+self && json.Unmarshal(kv.Value, &r) == nil && r.Reached >= barrier.Number {
			return true, nil
		}
	}
	return len(results(resp, 0)) < 2, nil
}

func heardByNone(f fleet.Front, reports map[string]report) bool {
	for _, r := range reports {
		if !slices.Contains(r.Unheard, f.Name) {
			return false
		}
	}
	return len(reports) > 0
}
