package store

import (
	"context"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// A presence that rests on a sign that anybody can forge is hearsay. It holds off the timer, but not the operator.
// It takes the key from a better sign, or the timer would have a gap when that ran out. So its value names that one's lease.
const hearsayFormat = "hearsay, over lease %d"

// betterSign returns the lease of the last sign of the gateway that was no hearsay, or zero, and the key's revision.
func betterSign(ctx context.Context, member *clientv3.Client, name string) (lease clientv3.LeaseID, revision int64, err error) {
	got, err := member.Get(ctx, presentPrefix+name)
	if err != nil || len(got.Kvs) == 0 {
		return 0, 0, err
	}
	kv := got.Kvs[0]
	if _, err := fmt.Sscanf(string(kv.Value), hearsayFormat, &lease); err != nil {
		lease = clientv3.LeaseID(kv.Lease)
	}
	return lease, kv.ModRevision, nil
}

func (s *Store) putHearsay(ctx context.Context, name string) error {
	return s.request(ctx, func(ctx context.Context, member *clientv3.Client) error {
		granted, err := member.Grant(ctx, int64(servingTTL.Seconds()))
		if err != nil {
			return err
		}
		better, revision, err := betterSign(ctx, member, name)
		if err != nil {
			return err
		}
		put := clientv3.OpPut(presentPrefix+name, fmt.Sprintf(hearsayFormat, better), clientv3.WithLease(granted.ID))
		_, err = member.Txn(ctx).If(unchanged(presentPrefix+name, revision)).Then(put).Commit() // or a newer sign has come
		return err
	})
}

// SurelyOn reports whether a gateway's agent is in touch, or a client has proved that it is being served.
func (s *Store) SurelyOn(ctx context.Context, name string) (bool, error) {
	on, _, err := s.surelyOn(ctx, name)
	return on, err
}

func (s *Store) surelyOn(ctx context.Context, name string) (on bool, revision int64, err error) {
	err = s.request(ctx, func(ctx context.Context, member *clientv3.Client) (err error) {
		var better clientv3.LeaseID
		if better, revision, err = betterSign(ctx, member, name); err != nil || better == 0 {
			on = false
			return err
		}
		left, err := member.TimeToLive(ctx, better)
		on = err == nil && left.TTL >= 0
		return err
	})
	return on, revision, err
}
