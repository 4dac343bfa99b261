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

// A fallback is struct fallback in bpf/fallback.h.
type fallback struct {
	Until         uint64
	Holder, Owner uint32
}

// MaxFallbacks is how many gateways can get copies of one bucket's packets. bpf/fallback.h has it too.
const MaxFallbacks = 3

// placeShift is where a key has the place of its holder, above the bucket.
const placeShift = 30

// SetFallbacks has the front copy some buckets' packets to other gateways, for a second, or until the next call or a new owner.
// A bucket must be in each map before the last that has it. Those that it has no room for are left out.
func (f *Front) SetFallbacks(holders ...map[steering.Bucket]netip.Addr) error {
	m := f.objects.Fallbacks
	var ended []uint32
	err := inBatches(m, (*ebpf.Map).BatchLookup, func(key uint32, _ fallback) {
		if place := int(key >> placeShift); place >= len(holders) || !holders[place][steering.Bucket(key%(1<<placeShift))].IsValid() {
			ended = append(ended, key)
		}
	})
	for _, key := range ended {
		err = errors.Join(err, deleteIfPresent(m, key))
	}
	until := uint64(readClock(unix.CLOCK_BOOTTIME) + int64(fallbackLife))
	for place := range holders {
		for b, holder := range holders[place] {
			entry := fallback{until, binary.BigEndian.Uint32(holder.AsSlice()), uint32(f.buckets[b].Load())}
			if failed := m.Put(uint32(place)<<placeShift|uint32(b), entry); failed != nil && !errors.Is(failed, unix.E2BIG) {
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
