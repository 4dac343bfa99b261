package datapath

import (
	"errors"
	"fmt"

	"github.com/cilium/ebpf"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// A formerWaiter is a waiter of release 0.2.0.
type formerWaiter struct{ Ack, Holder uint32 }

// inheritWaiters empties the smaller map of release 0.2.0, whose programs have just been replaced. A failover may be under way.
func (g *Gate) inheritWaiters() error {
	return withPinned(g.dir, "waiters", func(old *ebpf.Map) error {
		var keys []steering.FlowKey
		var failed error
		err := forEach(old, func(key steering.FlowKey, w formerWaiter) {
			if err := g.objects.Waiting.Update(keyOf(key), waiter{Ack: w.Ack, Holder: w.Holder}, ebpf.UpdateAny); err != nil {
				failed = err
			}
			keys = append(keys, key)
		})
		if err := errors.Join(err, failed, deleteAll(old, keys)); err != nil {
			return fmt.Errorf("take over the waiters: %w", err)
		}
		return nil
	})
}
