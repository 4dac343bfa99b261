package store

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"slices"
	"strconv"
	"sync"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/placement"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// writesAtOnce lets the store sync many of a plan's writes together.
const writesAtOnce = 32

// An Outcome is what came of a plan.
type Outcome struct {
	Dealt    []*placement.Inheritance
	Bypassed []fleet.Gateway
	Reported int64 // the revision of its report, or zero if it made none
}

// CarryOut makes as many of a plan's writes as it can. It returns ErrConflict if the fleet has overtaken some.
func (s *Store) CarryOut(ctx context.Context, p *failover.Plan, buckets uint32) (o Outcome, err error) {
	var (
		mu      sync.Mutex
		writing errgroup.Group
	)
	writing.SetLimit(writesAtOnce)
	try := func(write func() error, done func()) {
		writing.Go(func() error {
			mu.Lock()
			stop := errors.Is(err, ErrUnreachable)
			mu.Unlock()
			if stop {
				return nil
			}
			failed := write()
			mu.Lock()
			defer mu.Unlock()
			if failed == nil {
				done()
			} else if err == nil || errors.Is(err, ErrConflict) {
				err = failed
			}
			return nil
		})
	}
	calls, token := slices.Clip(p.Calls), rand.Text()
	if len(p.Shares) > 0 {
		if _, err := s.txn(ctx, []clientv3.Cmp{noInheritanceSince(p.Revision)}, putToken(token)...); err != nil {
			return o, err
		}
	}
	for _, share := range p.Shares {
		try(func() error { return s.deal(ctx, p, token, share, buckets) }, func() { o.Dealt, calls = append(o.Dealt, share), append(calls, share.To.Peer) })
	}
	if _ = writing.Wait(); len(calls) > 0 {
		try(func() error { _, err := s.txn(ctx, nil, putJSON(calledKey, calls)); return err }, func() {})
	}
	for _, b := range p.Bypasses {
		try(func() error { return s.replace(ctx, b.From, b.To) }, func() { o.Bypassed = append(o.Bypassed, b.To) })
	}
	// Before the holdings go, for those are what has a planner look again.
	try(func() error { return s.DropCommits(ctx, p.Spent) }, func() {})
	_ = writing.Wait()
	for _, owner := range p.Forget {
		try(func() error { return s.Forget(ctx, owner) }, func() {})
	}
	if p.Adopted {
		try(func() error { return s.EndAdoption(ctx) }, func() {})
	}
	if _ = writing.Wait(); err != nil || p.Report == 0 {
		return o, err
	}
	resp, err := s.txn(ctx, nil, clientv3.OpPut(plannedKey, strconv.FormatInt(p.Report, 10)))
	if err == nil {
		o.Reported = resp.Header.Revision
	}
	return o, err
}

func noInheritanceSince(revision int64) clientv3.Cmp { return notAfter(successionKey, revision) }

// notAfter holds unless key has been written after revision.
func notAfter(key string, revision int64) clientv3.Cmp {
	return clientv3.Compare(clientv3.ModRevision(key), "<", revision+1)
}

// putToken goes with each write of a plan, so that whoever has an older census must read another.
func putToken(token string) []clientv3.Op {
	return []clientv3.Op{clientv3.OpPut(successionKey, token)}
}

// deal adds a share to its successor's holdings. That one's next write then fails, and it reads them.
func (s *Store) deal(ctx context.Context, p *failover.Plan, token string, share *placement.Inheritance, buckets uint32) error {
	resp, err := s.txn(ctx, nil, getHoldings(share.To.Peer)...)
	if err != nil {
		return err
	}
	before, log, err := logIn(share.To.Peer, results(resp, 0), results(resp, 1), buckets)
	if err != nil {
		return err
	}
	record := gatewaysPrefix + share.To.Name
	conditions := append(log.unchanged(),
		clientv3.Compare(clientv3.Value(successionKey), "=", token),
		notAfter(record, p.Revision), clientv3.Compare(clientv3.ModRevision(record), ">", 0),
	)
	for _, name := range share.Parties {
		conditions = append(conditions, notAfter(gatewaysPrefix+name, p.Revision))
	}
	if p.Adopting {
		conditions = append(conditions, unchangedSince(gatewaysPrefix, p.Revision))
	}
	if share.Involved {
		conditions = append(conditions, notAfter(baseKey(log.owner), p.Revision), unchangedSince(changesOf(log.owner), p.Revision))
	}
	after := before
	after.Inherited, after.CommittedAt = slices.Concat(before.Inherited, share.Claims), 0
	ops, _ := log.write(before, after)
	_, err = s.txn(ctx, conditions, append(ops, putToken(token)...)...)
	return err
}

// calledIn returns the gateways that planners have called, by kvs.
func calledIn(kvs []*mvccpb.KeyValue) (called []steering.Peer) {
	for _, kv := range kvs {
		var peers []steering.Peer
		if string(kv.Key) == calledKey && json.Unmarshal(kv.Value, &peers) == nil { // a call that is lost only costs time
			called = append(called, peers...)
		}
	}
	return called
}
