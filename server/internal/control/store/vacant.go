package store

import (
	"context"
	"errors"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidewater/relay/server/internal/core/fleet"
)

// ErrInUse says that clients may depend on a gateway.
var ErrInUse = errors.New("it is not safe to power off")

// IsVacant reports whether the store shows that no client depends on a gateway.
func (s *Store) IsVacant(ctx context.Context, name string) bool {
	_, _, err := s.vacant(ctx, name)
	return err == nil
}

// vacant returns a gateway on which no client depends, whether or not it is
// running, and the conditions under which that stays true.
//
// A drain marks a gateway drained once the fronts have caught up, and from then
// on it is given nothing. But it may have inherited just before.
func (s *Store) vacant(ctx context.Context, name string) (g fleet.Gateway, conditions []clientv3.Cmp, err error) {
	resp, err := s.txn(ctx, nil, clientv3.OpGet(gatewaysPrefix+name))
	if err != nil {
		return g, nil, err
	}
	members, err := withMembers(fleet.Members{}, results(resp, 0))
	if err != nil {
		return g, nil, err
	}
	g, known := members.Named(name)
	if !known || g.Incarnation == fleet.Missing {
		return g, nil, ErrRestoring
	} else if g.Mode != fleet.Drained {
		return g, nil, fmt.Errorf("%w: it is %s", ErrInUse, g.Mode)
	}
	h, err := s.Holdings(ctx, g.Peer, anyBuckets)
	if err == nil && len(h.Claims)+len(h.Inherited) > 0 {
		err = fmt.Errorf("%w: it claims %d buckets", ErrInUse, len(h.Claims)+len(h.Inherited))
	}
	return g, []clientv3.Cmp{unchanged(gatewaysPrefix+name, results(resp, 0)[0].ModRevision)}, err
}
