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

// SetFallbacks has the front copy some buckets' packets to a second gateway, for a second, or until the next call or a new owner.
// Those that it has no room for are left out.
func (f *Front) SetFallbacks(holders map[steering.Bucket]netip.Addr) error {
	m := f.objects.Fallbacks
	var ended []uint32
	err := inBatches(m, (*ebpf.Map).BatchLookup, func(b uint32, _ fallback) {
		if !holders[steering.Bucket(b)].IsValid() {
			ended = append(ended, b)
		}
	})
	for _, b := range ended {
		err = errors.Join(err, deleteIfPresent(m, b))
	}
	until := uint64(readClock(unix.CLOCK_BOOTTIME) + int64(fallbackLife))
	for b, holder := range holders {
		entry := fallback{until, binary.BigEndian.Uint32(holder.AsSlice()), uint32(f.buckets[b].Load())}
		if failed := m.Put(uint32(b), entry); failed != nil && !errors.Is(failed, unix.E2BIG) {
			return errors.Join(err, failed)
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
