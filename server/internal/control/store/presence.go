package store

import (
	"context"
	"encoding/json"
	"errors"
	"net/netip"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/kernel/tick"
)

const (
	// presenceTTL is how long a daemon may be silent and still count as in touch.
	presenceTTL = 3 * time.Second
	// servingTTL is how long its clients may all be quiet, for a gateway that only a successor speaks for.
	servingTTL = 10 * time.Second
	// rereadEvery, in beats, catches a key that a late write has spoilt.
	rereadEvery = 10
)

// StayPresent shows that the named gateway's agent is in touch, until ctx ends.
func (s *Store) StayPresent(ctx context.Context, name string) {
	s.keepLeased(ctx, presentPrefix+name, "", nil, func(Term) {})
}

// AwaitName returns once the store does not have that gateway at another address. An agent that is present
// under another's name would keep that one from being declared dead, or removed.
func (s *Store) AwaitName(ctx context.Context, name string, addr netip.Addr) {
	for taken := true; taken; {
		beat, cancel := context.WithTimeout(ctx, presenceTTL/3)
		var m fleet.Members
		if resp, err := s.txn(beat, nil, clientv3.OpGet(gatewaysPrefix+name)); err == nil { // in doubt it is present, which resets nobody
			m, _ = withMembers(m, results(resp, 0))
		}
		g, known := m.Named(name)
		if taken = known && g.Addr != addr; taken {
			<-beat.Done()
		}
		cancel()
	}
}

// A Term is an unbroken stay of a front's report in the store.
type Term struct {
	ID    int64
	Until time.Time // at least
}

// KeepReporting stores a front's latest report, for as long as it is in touch and until ctx ends.
func (s *Store) KeepReporting(ctx context.Context, front string, reports <-chan failover.Report, renewed func(Term)) {
	select {
	case <-ctx.Done():
	case first := <-reports: // an empty one in its place would say that the front hears everybody
		s.keepLeased(ctx, reportsPrefix+front, encodeReport(first), reports, renewed)
	}
}

func encodeReport(r failover.Report) string {
	text, _ := json.Marshal(r) // it has no field that could fail
	return string(text)
}

func (s *Store) keepLeased(ctx context.Context, key, value string, reports <-chan failover.Report, renewed func(Term)) {
	k := leasedKey{key: key, value: value}
	var generation Generation
	for beats := 0; ctx.Err() == nil; beats++ {
		if g := s.latest.Load().Generation; g != generation || beats%rereadEvery == 0 {
			generation, k.stored = g, false
		}
		next := time.After(tick.WithinFor(ctx, presenceTTL/3))
		beat, cancel := context.WithTimeout(ctx, presenceTTL/3)
		if sent := time.Now(); s.request(beat, k.renew) == nil { // else the next beat tries again
			renewed(Term{int64(k.lease), sent.Add(presenceTTL)})
		}
		cancel()
		select {
		case <-ctx.Done():
		case <-next:
		case r := <-reports:
			k.value, k.stored = encodeReport(r), false
		}
	}
}

type leasedKey struct {
	key, value string
	lease      clientv3.LeaseID
	stored     bool
}

func (k *leasedKey) renew(ctx context.Context, member *clientv3.Client) error {
	if k.lease != 0 {
		// Only a lease that is known to be gone is replaced: that takes two writes, which a slow store can least afford.
		if _, err := member.KeepAliveOnce(ctx, k.lease); errors.Is(err, rpctypes.ErrLeaseNotFound) {
			k.lease = 0
		} else if err != nil || k.stored {
			return err
		}
	}
	if k.lease == 0 {
		granted, err := member.Grant(ctx, int64(presenceTTL/time.Second))
		if err != nil {
			return err
		}
		k.lease = granted.ID
	}
	got, err := member.Get(ctx, k.key)
	if err == nil && (len(got.Kvs) == 0 || got.Kvs[0].Lease != int64(k.lease) || string(got.Kvs[0].Value) != k.value) {
		_, err = member.Put(ctx, k.key, k.value, clientv3.WithLease(k.lease))
	}
	k.stored = err == nil
	return err
}
