package datapath

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cilium/ebpf"
	"github.com/gopacket/gopacket/layers"
	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/server/internal/core/failover"
)

// A distantFront plays a front to a gate whose answers it does not get.
type distantFront struct {
	t     *testing.T
	gate  *Gate
	ahead time.Duration // its clock
}

func (f distantFront) deliver(frame []byte) []byte {
	_, out, err := run(f.gate.objects.GateIngress, arriving(frame))
	must(f.t, err)
	return out
}

func (f distantFront) signal(s signal, age time.Duration) []byte {
	payload := binary.LittleEndian.AppendUint16(s.signed(layout.HashKey, frontAddr).encode(), clockReading(f.ahead-age))
	header := []byte{0xc0, 0, TunnelPort >> 8, TunnelPort & 0xff, 0, byte(8 + len(payload)), 0, 0}
	return f.deliver(ipPacket(frontAddr, gateAddr, layers.IPProtocolUDP, append(header, payload...)))
}

func (f distantFront) echo(stampTook time.Duration) {
	f.signal(signal{Kind: kindEcho, Incarnation: f.gate.Incarnation(), Time: uint64(readClock(unix.CLOCK_BOOTTIME) - int64(stampTook))}, 0)
}

// heartbeat reports whether the gate's answer asks for an echo.
func (f distantFront) heartbeat(age time.Duration) bool {
	out := f.signal(signal{Kind: kindHeartbeat, Time: vouchedHeard}, age)
	return binary.LittleEndian.Uint64(out[len(out)-18:]) != 0
}

func (f distantFront) traffic(age time.Duration) {
	f.deliver(tunnel{frontAddr, gateAddr, 50000, 0, clockReading(f.ahead - age), 1}.around(request(flow4)))
}

func (f distantFront) leaseLeft() time.Duration {
	return time.Duration(f.gate.lease.until.Load() - readClock(unix.CLOCK_BOOTTIME))
}

func eachWayToVouch(t *testing.T, test func(f *distantFront, vouch func(age time.Duration))) {
	t.Parallel()
	for _, way := range []string{"traffic", "heartbeats"} {
		t.Run(way, func(t *testing.T) {
			f := &distantFront{t, detachedGate(t), time.Minute}
			setting{bucket: local}.apply(t, f.gate, flow4)
			test(f, func(age time.Duration) {
				if way == "traffic" {
					f.traffic(age)
				} else {
					f.heartbeat(age)
				}
			})
		})
	}
}

// A front's last packets queue up for a machine that keeps pausing, and takes in one each time that it wakes.
func TestOldPacketsCannotKeepALeaseUntilItsGatewayIsDead(t *testing.T) {
	const rounding = 100 * time.Millisecond
	eachWayToVouch(t, func(f *distantFront, vouch func(time.Duration)) {
		for _, pause := range []time.Duration{time.Second, 100 * time.Millisecond, 10 * time.Millisecond} {
			lapse(f.gate)
			f.echo(0)
			for age := time.Duration(0); age < 2*failover.LeaseOver; age += pause {
				vouch(age)
				if left := f.leaseLeft(); left > 0 && age+left > failover.Lease+rounding {
					f.t.Fatalf("it may send for %v after the front last vouched", age+left)
				}
				f.gate.lease.until.Add(-int64(pause))
			}
		}
	})
}

func TestOnlyARoundTripShowsThatAFrontsClockHasFallenBehind(t *testing.T) {
	eachWayToVouch(t, func(f *distantFront, vouch func(time.Duration)) {
		keepsLease := func() bool {
			leaseFor(f.gate, time.Second)
			vouch(0)
			return f.leaseLeft() > failover.Lease*2/3
		}
		for _, step := range []time.Duration{0, -4 * time.Second, -time.Minute} { // at first the clock is unknown
			if f.ahead += step; keepsLease() {
				f.t.Errorf("after a step of %v, what may be an old packet kept the lease", step)
			}
			if leaseForEver(f.gate); !f.heartbeat(0) {
				f.t.Errorf("after a step of %v, the gate asks for no echo", step)
			}
			await(f.t, "a prompt packet to keep the lease", func() bool { f.echo(0); return keepsLease() })
		}

		f.ahead += time.Minute
		await(f.t, "a clock that has gone ahead to keep the lease", keepsLease)
		if f.ahead -= 4 * time.Second; keepsLease() {
			f.t.Error("the lead of that clock hid the age of a packet")
		}
	})
}

// As when the gateway's own link is full.
func TestASlowStampMakesNoPacketLookOld(t *testing.T) {
	eachWayToVouch(t, func(f *distantFront, vouch func(time.Duration)) {
		await(f.t, "a prompt packet to keep the lease", func() bool {
			f.echo(0)
			f.echo(2 * failover.Lease)
			leaseFor(f.gate, time.Second)
			vouch(0)
			return f.leaseLeft() > failover.Lease*2/3
		})
	})
}

// No stamp reaches any front, and each has rebooted since its last echo. A test cannot restart the kernel's
// clock, so it plays the earlier boot, of which nothing is left but the time of day.
func TestALeaseOutlastsAOneWayCutInWhichEveryFrontReboots(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	f.deafenFront()
	before := distantFront{t, f.gate, time.Duration(time.Now().UnixNano() - readClock(unix.CLOCK_BOOTTIME) - testsBooted)}
	pinger := f.frontHost.openPinger(layout)
	pinger.UseClockOf(f.front)
	for way, vouch := range map[string]func(){
		"traffic":    func() { f.client.sendRaw(request(flow4)) },
		"heartbeats": func() { pinger.HeartbeatToSilent(gateAddr, true, 0) },
	} {
		await(t, way+" to keep the lease", func() bool {
			before.echo(0)
			leaseFor(f.gate, time.Second)
			vouch()
			return before.leaseLeft() > failover.Lease*2/3
		})
		await(t, "the clocks of the two boots to agree", func() bool {
			leaseFor(f.gate, time.Second)
			before.traffic(0)
			return before.leaseLeft() > failover.Lease*2/3
		})
	}
}

func TestSettingTheTimeOfDayDoesNotMoveAHostsClock(t *testing.T) {
	g := detachedGate(t)
	const earlier = int64(1 << 40)
	must(t, withPinned(g.dir, bootedSpec.Name, func(m *ebpf.Map) error { return m.Put(uint32(0), earlier) }))
	pinDir := filepath.Dir(g.dir)
	for _, role := range []string{"front", "gate"} {
		must(t, os.MkdirAll(filepath.Join(pinDir, role), 0o700))
		if booted, err := pinBooted(pinDir, role, time.Minute); booted != earlier {
			t.Errorf("the next %s has %d, %v", role, booted, err)
		}
	}
}

func TestALeaseOutlastsAOneWayCutInWhichEveryFrontBootsWithTheWrongTime(t *testing.T) {
	t.Parallel()
	bug := testkit.KnownBug(t, "W42d")
	f := newFleet(t)
	f.deafenFront()
	before := distantFront{t, f.gate, time.Duration(time.Now().UnixNano()-readClock(unix.CLOCK_BOOTTIME)-testsBooted) + time.Minute}
	before.echo(0)
	before.traffic(0)
	leapt := atomic.LoadInt64(&f.gate.lease.leapt)
	await(t, "a packet from the front's new boot", func() bool {
		if atomic.LoadInt64(&f.gate.lease.leapt) != leapt {
			return true
		}
		leaseFor(f.gate, time.Second)
		f.client.sendRaw(request(flow4))
		return false
	})
	if left := before.leaseLeft(); left <= time.Second {
		bug.Errorf("it left the lease at %v", left)
	}
}
