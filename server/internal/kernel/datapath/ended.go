package datapath

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// lastAck is struct last_ack of bpf/handoff/ended.h.
type lastAck struct {
	Seq, Ack, Clock, Asked uint32
	Time                   time.Duration
}

func (a lastAck) numbers() steering.LastAck {
	return steering.LastAck{Seq: a.Seq, Ack: a.Ack, Clock: a.Clock}
}

func (a lastAck) ended(key steering.FlowKey) steering.Ended {
	return steering.Ended{Flow: key.Flow(), LastAck: a.numbers(), Until: a.Time}
}

// endedKey uses the word that is zero in a flow's own key.
func endedKey(k steering.EndedKey) flowTrieKey {
	key := k.Flow.Key()
	binary.NativeEndian.PutUint32(key[len(key)-4:], k.Near)
	return *keyOf(key)
}

// LastAck returns the last segment that f's socket sent after it had closed, or zeros if the gate has forgotten it.
func (g *Gate) LastAck(f steering.Flow) steering.LastAck {
	var last lastAck
	key := g.layout.Hash(f)
	_ = g.objects.LastSent.Lookup(&key, &last) // it stays zero
	return last.numbers().After(time.Duration(readClock(unix.CLOCK_MONOTONIC)) - last.Time)
}

// AskLastAck is [Gate.LastAck], but if the gate has forgotten, it takes the numbers from the TIME_WAIT's answer to poke.
func (g *Gate) AskLastAck(f steering.Flow, poke func(local, remote netip.AddrPort)) steering.LastAck {
	if last := g.LastAck(f); last != (steering.LastAck{}) {
		return last
	}
	if g.objects.LastSent.Put(g.layout.Hash(f), lastAck{Asked: 1, Time: time.Duration(readClock(unix.CLOCK_MONOTONIC))}) == nil {
		poke(f.Service, f.Client)
	}
	return g.LastAck(f)
}

// KeepEnded has the gate answer the late segments of connections that have no socket here. Until
// overflow, unless that is zero, it also resets no unknown tuple. Times are on CLOCK_MONOTONIC.
func (g *Gate) KeepEnded(all []steering.Ended, overflow time.Duration) (err error) {
	keys, values := make([]flowTrieKey, len(all)), make([]lastAck, len(all))
	for i, e := range all {
		keys[i], values[i] = endedKey(e.Key()), lastAck{Seq: e.Seq, Ack: e.Ack, Clock: e.Clock, Time: e.Until}
	}
	if err = putAllInTrie(g.objects.Ended, keys, values); err == nil && overflow != 0 {
		err = g.objects.EndedOverflow.Put(uint32(0), overflow)
	}
	if err != nil {
		return fmt.Errorf("keep %d ended connections: %w", len(all), err)
	}
	return nil
}

// ForgetEnded undoes [Gate.KeepEnded].
func (g *Gate) ForgetEnded(all []steering.EndedKey) error {
	keys := make([]flowTrieKey, len(all))
	for i, k := range all {
		keys[i] = endedKey(k)
	}
	return deleteAll(g.objects.Ended, keys)
}

// Ended returns what [Gate.KeepEnded] has kept, by this process or an earlier one.
func (g *Gate) Ended() (all []steering.Ended, err error) {
	err = forEachInTrie(g.objects.Ended, func(key steering.FlowKey, a lastAck) { all = append(all, a.ended(key)) })
	return all, err
}
