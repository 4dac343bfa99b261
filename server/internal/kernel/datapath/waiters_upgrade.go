package datapath

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/cilium/ebpf"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// A formerWaiter is a waiter of the last release.
type formerWaiter struct{ Ack, Holder uint32 }

// inheritWaiters empties the map of the last release, whose programs have just been replaced. A failover may be under way.
func (g *Gate) inheritWaiters() error {
	return withPinned(g.dir, "waiting", func(old *ebpf.Map) error {
		var keys []steering.FlowKey
		var failed error
		err := forEachInTrie(old, func(key steering.FlowKey, w formerWaiter) {
			if err := g.objects.WaitingFor.Update(keyOf(key), waiter{Ack: w.Ack, Holder: w.Holder}, ebpf.UpdateAny); err != nil {
				failed = err
			}
			keys = append(keys, key)
		})
		for _, key := range keys {
			failed = cmp.Or(failed, deleteIfPresent(old, keyOf(key)))
		}
		if err := errors.Join(err, failed); err != nil {
			return fmt.Errorf("take over the waiters: %w", err)
		}
		return nil
	})
}
