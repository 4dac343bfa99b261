package datapath

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cilium/ebpf"
	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// A waiter is struct waiter in bpf/failover/waiters.h.
type waiter struct{ Ack, Holder, Other uint32 }

// Waiters returns the clients whose packets the gate has copied to a holder. See bpf/failover/waiters.h.
func (g *Gate) Waiters() (all []failover.Waiter, err error) {
	err = forEachInTrie(g.objects.WaitingFor, func(key steering.FlowKey, w waiter) {
		flow := key.Flow()
		route := g.Bucket(g.layout.Bucket(flow))
		straggles := g.objects.Flows.Lookup(keyOf(key), new(uint64)) == nil
		quiet := route.Quiet || route.Kind == steering.InHandoff || straggles
		all = append(all, failover.Waiter{Flow: flow, Ack: w.Ack, Holder: unpackAddr(w.Holder), Other: unpackAddr(w.Other), Quiet: quiet})
	})
	return all, err
}

// Reset has the next heartbeat send r's resets. The gate still sends none for a tuple that may have a socket anywhere.
func (g *Gate) Reset(r failover.Resets) error {
	var paced uint32
	if r.Paced {
		paced = 1
	}
	if err := g.objects.ResetsPaced.Put(uint32(0), paced); err != nil {
		return fmt.Errorf("pace resets: %w", err)
	}
	for i, w := range slices.Concat(r.Forget, r.Send) {
		err := deleteIfPresent(g.objects.WaitingFor, keyOf(w.Flow.Key())) // first, or its reset might be taken for one out of turn
		if err == nil && i >= len(r.Forget) {
			err = g.keepReset(w)
		}
		if err != nil {
			return fmt.Errorf("reset %v: %w", w.Flow, err)
		}
	}
	return nil
}

// keptFor is RESET_KEPT_FOR of bpf/failover/resets.h.
const keptFor = 2 * time.Second

// keepReset waits while the queue is full, since the agent fills it faster than the gate sends. If no room comes, w stays a waiter.
func (g *Gate) keepReset(w failover.Waiter) error {
	const pause = 5 * time.Millisecond
	for waited := time.Duration(0); ; waited += pause {
		err := g.objects.KeptResets.Update(nil, keptResetFor(w), ebpf.UpdateAny)
		if err == nil {
			return nil
		} else if !errors.Is(err, unix.E2BIG) || waited >= keptFor {
			return errors.Join(err, g.objects.WaitingFor.Put(keyOf(w.Flow.Key()), waiter{w.Ack, packAddr(w.Holder), packAddr(w.Other)}))
		}
		time.Sleep(pause)
	}
}

// A keptReset is what queue_reset of bpf/failover/resets.h makes.
type keptReset struct {
	Flow   steering.FlowKey
	Header [32]byte
	Until  int64
}

func keptResetFor(w failover.Waiter) *keptReset {
	const fiveWords, rst = 5 << 4, 4
	r := &keptReset{Flow: w.Flow.Key(), Until: readClock(unix.CLOCK_BOOTTIME) + int64(keptFor)}
	binary.BigEndian.PutUint16(r.Header[0:], w.Flow.Service.Port())
	binary.BigEndian.PutUint16(r.Header[2:], w.Flow.Client.Port())
	binary.BigEndian.PutUint32(r.Header[4:], w.Ack)
	r.Header[12], r.Header[13] = fiveWords, rst
	return r
}
