package datapath

import (
	"errors"
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// A latecomerWait is struct wait of bpf/handshake/latecomers.h.
type latecomerWait struct {
	Epoch uint64
	Until time.Duration
}

// AwaitLatecomers lets handshakes of b finish here after it has left for the owner of an epoch, until a time on CLOCK_MONOTONIC, but none on
// a tuple that is taken. [Gate.Handshakes] reports each that does as a cookie. It is fenced until it has a route.
// If there is no room for the tuples that are taken, none may finish.
func (g *Gate) AwaitLatecomers(b steering.Bucket, epoch steering.Epoch, until time.Duration, taken []steering.Flow) (err error) {
	if keys := flowKeys(taken); len(keys) > 0 {
		g.taken[b] = append(g.taken[b], keys...)
		_, err = g.objects.Taken.BatchUpdate(keys, make([]uint32, len(keys)), nil)
	}
	if errors.Is(err, unix.ENOSPC) {
		until, err = 0, nil
	}
	if err == nil {
		err = putInTrie(g.objects.Awaited, keyOf(b), latecomerWait{uint64(epoch), until})
	}
	if err != nil {
		return fmt.Errorf("await the latecomers of bucket %d: %w", b, err)
	}
	return nil
}

// StopAwaiting undoes [Gate.AwaitLatecomers]. If an earlier process called that, [Gate.Awaited] must come first.
func (g *Gate) StopAwaiting(b steering.Bucket) error {
	if err := deleteIfPresent(g.objects.Awaited, keyOf(b)); err != nil {
		return fmt.Errorf("stop awaiting the latecomers of bucket %d: %w", b, err)
	}
	defer delete(g.taken, b)
	return deleteAll(g.objects.Taken, g.taken[b])
}

// Awaited returns when each wait for latecomers ends or has ended, unless it was stopped.
func (g *Gate) Awaited() (map[steering.Bucket]time.Duration, error) {
	all := map[steering.Bucket]time.Duration{}
	clear(g.taken)
	return all, errors.Join(
		forEachInTrie(g.objects.Awaited, func(b steering.Bucket, w latecomerWait) { all[b] = w.Until }),
		forEachInTrie(g.objects.Taken, func(key steering.FlowKey, _ uint32) {
			b := g.layout.Bucket(key.Flow())
			g.taken[b] = append(g.taken[b], *keyOf(key))
		}),
	)
}
