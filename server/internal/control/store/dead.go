package store

import (
	"context"
	"errors"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// An incarnation that was declared dead must stay so though the store loses that,
// for its clients have been reset. It may be only cut off, and not know. Its
// gateway's record cannot say so, because a later incarnation may have that by now.

func deadKey(p steering.Peer) string {
	return fmt.Sprintf("%s%v/%d", deadPrefix, p.Addr, p.Incarnation)
}

// putBuried bars p from joining, and has the fronts refuse it.
func putBuried(p steering.Peer) []clientv3.Op {
	return []clientv3.Op{clientv3.OpPut(deadKey(p), ""), putJSON(fmt.Sprintf("%s%v/%d", buriedPrefix, p.Addr, p.Incarnation), p)}
}

// keepDead buries the incarnations that were dead or dying, and marks as dying any that has already joined.
func (s *Store) keepDead(ctx context.Context, remembered fleet.Members) error {
	for _, p := range remembered.Deaths() {
		if _, err := s.txn(ctx, nil, putBuried(p)...); err != nil {
			return err
		}
		g, _ := remembered.At(p.Addr)
		g.Peer = p
		if err := s.MarkDyingAgain(ctx, g); err != nil && !errors.Is(err, ErrConflict) {
			return err
		}
	}
	return nil
}
