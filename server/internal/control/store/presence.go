package store

import (
	"context"
	"encoding/json"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidewater/relay/server/internal/core/failover"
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
	s.keepLeased(ctx, presentPrefix+name, "", nil)
}

// KeepReporting stores a front's latest report, for as long as it is in touch and until ctx ends.
func (s *Store) KeepReporting(ctx context.Context, front string, reports <-chan failover.Report) {
	select {
	case <-ctx.Done():
	case first := <-reports: // an empty one in its place would say that the front hears everybody
		s.keepLeased(ctx, reportsPrefix+front, encodeReport(first), reports)
	}
}

func encodeReport(r failover.Report) string {
	text, _ := json.Marshal(r) // it has no field that could fail
	return string(text)
}

func (s *Store) keepLeased(ctx context.Context, key, value string, reports <-chan failover.Report) {
	k := leasedKey{key: key, value: value}
	var generation Generation
	for beats := 0; ctx.Err() == nil; beats++ {
		if g := s.latest.Load().Generation; g != generation || beats%rereadEvery == 0 {
			generation, k.stored = g, false
		}
		beat, cancel := context.WithTimeout(ctx, presenceTTL/3)
		if s.request(beat, k.renew) != nil {
			k.lease = 0
		}
		select {
		case <-beat.Done():
		case r := <-reports:
			k.value, k.stored = encodeReport(r), false
		}
		cancel()
	}
}

type leasedKey struct {
	key, value string
	lease      clientv3.LeaseID
	stored     bool
}

func (k *leasedKey) renew(ctx context.Context, member *clientv3.Client) error {
	if k.lease == 0 {
		granted, err := member.Grant(ctx, int64(presenceTTL/time.Second))
		if err != nil {
			return err
		}
		k.lease = granted.ID
	} else if _, err := member.KeepAliveOnce(ctx, k.lease); err != nil || k.stored {
		return err
	}
	got, err := member.Get(ctx, k.key)
	if err == nil && (len(got.Kvs) == 0 || got.Kvs[0].Lease != int64(k.lease) || string(got.Kvs[0].Value) != k.value) {
		_, err = member.Put(ctx, k.key, k.value, clientv3.WithLease(k.lease))
	}
	k.stored = err == nil
	return err
}

// SeenServing counts a gateway as present for a while, on the word of a successor that sees it serve its clients.
func (s *Store) SeenServing(ctx context.Context, name string) error {
	return s.request(ctx, func(ctx context.Context, member *clientv3.Client) error {
		granted, err := member.Grant(ctx, int64(servingTTL/time.Second))
		if err == nil {
			_, err = member.Put(ctx, presentPrefix+name, "", clientv3.WithLease(granted.ID))
		}
		return err
	})
}
