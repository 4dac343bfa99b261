package datapath

import (
	"encoding/binary"
	"errors"
	"net/netip"
	"time"

	"github.com/cilium/ebpf"
	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// fallbackLife outlasts a few rounds of heartbeats.
const fallbackLife = time.Second

// A fallback is struct fallback in bpf/failover/fallback.h.
type fallback struct {
	Until         uint64
	Holder, Owner uint32
}

// MaxFallbacks is how many gateways can get copies of one bucket's packets. bpf/failover/fallback.h has it too.
const MaxFallbacks = 3

// placeShift is where a key has the place of its holder, above the bucket.
const placeShift = 30

// SetFallbacks has the front copy some buckets' packets to other gateways, for a second, or until the next call or a new owner.
// A bucket must be in each map before the last that has it. Those that it has no room for are left out.
func (f *Front) SetFallbacks(holders ...map[steering.Bucket]netip.Addr) error {
	m := f.objects.Fallbacks
	var ended []trieKey[uint32]
	kept := map[uint32]bool{}
	err := forEachInTrie(m, func(key uint32, _ fallback) {
		if place := int(key >> placeShift); place < len(holders) && holders[place][steering.Bucket(key%(1<<placeShift))].IsValid() {
			kept[key] = true
		} else {
			ended = append(ended, *keyOf(key))
		}
	})
	err = errors.Join(err, deleteAll(m, ended))
	room := int(m.MaxEntries()) - 1 // before Linux 6.13 a full trie replaces nothing
	until := uint64(readClock(unix.CLOCK_BOOTTIME) + int64(fallbackLife))
	for place := range holders {
		for b, holder := range holders[place] {
			key := uint32(place)<<placeShift | uint32(b)
			if !kept[key] && len(kept) >= room {
				continue
			}
			kept[key] = true
			if failed := m.Put(keyOf(key), fallback{until, binary.BigEndian.Uint32(holder.AsSlice()), uint32(f.buckets[b].Load())}); failed != nil {
				return errors.Join(err, failed)
			}
		}
	}
	return err
}

// Answered returns the addresses that [Front.Answers] would now, and leaves the answers for that.
func (f *Front) Answered() (map[netip.Addr]bool, error) {
	answered := map[netip.Addr]bool{}
	err := inBatches(f.objects.Answers, (*ebpf.Map).BatchLookup, func(addr [4]byte, _ [2]uint64) { answered[netip.AddrFrom4(addr)] = true })
	return answered, err
}
