package datapath

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// A lease is struct lease of bpf/liveness/lease.h, in memory shared with the gate.
type lease struct {
	until        atomic.Int64
	_            int64
	retired      atomic.Uint64
	resetsUntil  atomic.Int64
	reachedUntil atomic.Int64
	leapt        int64
	fronts       [64]atomic.Uint32
	vouched      [64]atomic.Int64
}

func (g *Gate) openLease() error {
	shared, err := share[lease](&g.node, g.objects.Lease)
	if err == nil {
		g.lease = &shared[0]
	}
	return err
}

// Leased reports whether the gate has a lease. Without one it sends nothing but answers to SYNs.
func (g *Gate) Leased() bool {
	return readClock(unix.CLOCK_BOOTTIME) < g.lease.until.Load() && !g.Retired()
}

// AddFront has the gate ask the front at addr for leases, until [Gate.SetMember] takes that address out.
// The two must not be called at the same time. No lease waits for the word of a drained front.
func (g *Gate) AddFront(addr netip.Addr, drained bool) error {
	for i := range g.lease.fronts {
		if place := &g.lease.fronts[i]; place.Load() == frontWord(addr) || place.CompareAndSwap(0, frontWord(addr)) {
			if drained {
				g.lease.vouched[i].Store(math.MaxInt64)
			} else {
				g.lease.vouched[i].CompareAndSwap(math.MaxInt64, 0)
			}
			return nil
		}
	}
	return fmt.Errorf("a gate asks %d fronts for leases at most, so not %v", len(g.lease.fronts), addr)
}

// removeFront moves the last into its place, since the gate stops at a gap.
func (g *Gate) removeFront(addr netip.Addr) {
	fronts := g.lease.fronts[:]
	for len(fronts) > 0 && fronts[len(fronts)-1].Load() == 0 {
		fronts = fronts[:len(fronts)-1]
	}
	for i := len(fronts) - 1; i >= 0; i-- {
		if last := len(fronts) - 1; fronts[i].CompareAndSwap(frontWord(addr), fronts[last].Load()) {
			g.lease.vouched[i].Store(g.lease.vouched[last].Load())
			fronts[last].Store(0)
			fronts = fronts[:last]
		}
	}
}

func frontWord(addr netip.Addr) uint32 { return binary.NativeEndian.Uint32(addr.Unmap().AsSlice()) }

// AllowResets passes on a reading of the store, which lasts until a time on CLOCK_MONOTONIC.
// The gate sends the resets for the unknown tuples that it met before that was asked for.
func (g *Gate) AllowResets(until time.Duration) {
	g.lease.resetsUntil.Store(onBootClock(until))
	if g.objects.Strays.Lookup(nil, make([]byte, g.objects.Strays.ValueSize())) == nil {
		_ = g.hold.tap.write(g.emptyTunnel()) // or else the next heartbeat sends them
	}
}

// emptyTunnel is a frame from which the gate can make a reset.
func (g *Gate) emptyTunnel() []byte {
	const ip, udp, end = 14, 14 + 20, 14 + 20 + 8 + 8
	f := make([]byte, end)
	binary.BigEndian.PutUint16(f[ip-2:], unix.ETH_P_IP)
	f[ip], f[ip+9] = 0x45, unix.IPPROTO_UDP
	binary.BigEndian.PutUint32(f[ip+16:], g.settings.Addr)
	binary.BigEndian.PutUint16(f[udp:], TunnelPort)
	binary.BigEndian.PutUint16(f[udp+2:], TunnelPort)
	return f
}

func onBootClock(monotonic time.Duration) int64 {
	// In this order, a pause between the two makes it sooner.
	sinceBoot := readClock(unix.CLOCK_BOOTTIME)
	return max(sinceBoot+int64(monotonic)-readClock(unix.CLOCK_MONOTONIC), 0)
}

// ExtendIfReached gives an unheard gate a lease until a time on CLOCK_MONOTONIC, if packets are reaching it, as its successors' copies do.
// Otherwise its clients' answers could not, and only the want of a lease keeps TCP's timers from ending those connections.
func (g *Gate) ExtendIfReached(until time.Duration) {
	const doubted = uint32(0) // enum event
	now, was, next := readClock(unix.CLOCK_BOOTTIME), g.lease.until.Load(), onBootClock(until)
	if now < g.lease.reachedUntil.Load() && next > was && g.objects.Doubt.Put(doubted, now) == nil {
		g.lease.until.CompareAndSwap(was, next)
	}
}

// MayReset reports whether the time that [Gate.AllowResets] gave has yet to come, so that this gateway has no successor.
func (g *Gate) MayReset() bool { return readClock(unix.CLOCK_BOOTTIME) < g.lease.resetsUntil.Load() }

// Retire gives up this incarnation's lease for good.
func (g *Gate) Retire() { g.lease.retired.Store(g.Incarnation()) }

// Retired reports whether this process or an earlier one has called Retire, or a front has told the gate that it is dying.
func (g *Gate) Retired() bool { return g.lease.retired.Load() == g.Incarnation() }

// Clear removes every route and record.
func (g *Gate) Clear() error {
	for b := range g.buckets {
		g.buckets[b].Store(0)
	}
	flows, err := g.Flows()
	for f := range flows {
		err = errors.Join(err, g.DeleteFlow(f))
	}
	for slot := range steering.Slot(steering.Slots) {
		g.SetRecord(slot, steering.Record{})
	}
	return err
}

// Reincarnate pins a new incarnation, with no lease, for the next OpenGate to
// find. This gate must be retired, and stays so.
func (g *Gate) Reincarnate() error { return g.Resume(newIncarnation()) }

// Resume pins an earlier incarnation likewise, in a gate that has had no member.
func (g *Gate) Resume(incarnation uint64) error {
	g.lease.until.Store(0)
	g.lease.resetsUntil.Store(0)
	next := g.identity
	next.Incarnation = incarnation
	return next.repin(g.dir)
}
