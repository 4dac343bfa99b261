package datapath

import (
	"fmt"
	"time"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// AwaitLatecomers lets handshakes of b finish here after it has left at an epoch, until a time on
// CLOCK_MONOTONIC. [Gate.Handshakes] reports each that does as a cookie. It is fenced until it has a route.
func (g *Gate) AwaitLatecomers(b steering.Bucket, epoch steering.Epoch, until time.Duration) error {
	if err := g.objects.Awaited.Put(uint32(b), [2]uint64{uint64(epoch), uint64(until)}); err != nil {
		return fmt.Errorf("await the latecomers of bucket %d: %w", b, err)
	}
	return nil
}

// Awaited calls visit for each bucket's last [Gate.AwaitLatecomers], by this process or an earlier one.
func (g *Gate) Awaited(visit func(b steering.Bucket, epoch steering.Epoch, until time.Duration)) error {
	var b uint32
	var wait [2]uint64
	all := g.objects.Awaited.Iterate()
	for all.Next(&b, &wait) {
		visit(steering.Bucket(b), steering.Epoch(wait[0]), time.Duration(wait[1]))
	}
	if err := all.Err(); err != nil {
		return fmt.Errorf("read the buckets that await latecomers: %w", err)
	}
	return nil
}
