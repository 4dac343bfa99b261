package datapath

import (
	"encoding/binary"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/cilium/ebpf"
	"golang.org/x/sys/unix"
)

// A standing is struct standing of bpf/liveness/standing.h, in memory shared with the front.
type standing struct {
	reportedUntil           atomic.Int64
	routerAndVIP            atomic.Uint64
	tryingUntil             atomic.Int64
	routedSince, routedLast atomic.Int64
	_                       int64
}

const routedAfter, routedFor = int64(1250 * time.Millisecond), int64(1500 * time.Millisecond)

// SetReported says that the front knows of every death, and that no other can go without it before until.
func (f *Front) SetReported(until time.Time) {
	sinceBoot := readClock(unix.CLOCK_BOOTTIME) // first, so that a pause makes it end sooner
	f.standing.reportedUntil.Store(max(sinceBoot+int64(time.Until(until)), 0))
}

// SetRouter says where the front is to send its questions once that time is nearly up.
func (f *Front) SetRouter(router, vip netip.Addr) {
	f.standing.routerAndVIP.Store(routerAndVIP(router, vip))
}

func routerAndVIP(router, vip netip.Addr) uint64 {
	return binary.BigEndian.Uint64(append(router.AsSlice(), vip.AsSlice()...))
}

// Sure reports whether this front's word alone is enough for a lease.
func (f *Front) Sure() bool {
	s := f.standing
	now, last := readClock(unix.CLOCK_BOOTTIME), s.routedLast.Load()
	return now < s.reportedUntil.Load() || now < last+routedFor && last > s.routedSince.Load()+routedAfter
}

// LastPort returns the port of a VIP to which a client last sent, over IPv4 if any has, or 0.
func (f *Front) LastPort() uint16 {
	var asking [16]byte                             // struct asking of bpf/liveness/tcp_question.h
	_ = f.objects.Asking.Lookup(uint32(0), &asking) // an array has every key
	return binary.BigEndian.Uint16(asking[4:])
}

// Askers returns the fronts whose questions the routers have brought here since the last call.
func (f *Front) Askers() (askers []netip.Addr, err error) {
	err = inBatches(f.objects.Askers, (*ebpf.Map).BatchLookupAndDelete, func(addr [4]byte, _ uint8) {
		askers = append(askers, netip.AddrFrom4(addr))
	})
	return askers, err
}
