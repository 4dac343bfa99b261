package datapath

import (
	"path/filepath"
	"time"

	"github.com/cilium/ebpf"
	"golang.org/x/sys/unix"
)

var bootedSpec = &ebpf.MapSpec{Name: "booted", Type: ebpf.Array, KeySize: 4, ValueSize: 8, MaxEntries: 1, Pinning: ebpf.PinByName}

// pinBooted returns when the host booted. The first answer stands, for its front and
// its gate alike, so that setting the time of day does not move the clock in their packets.
func pinBooted(pinDir, role string, behind time.Duration) (booted int64, err error) {
	for _, pinner := range []string{"front", "gate"} {
		if booted == 0 && err == nil {
			err = withPinned(filepath.Join(pinDir, pinner), bootedSpec.Name, func(m *ebpf.Map) error { return m.Lookup(uint32(0), &booted) })
		}
	}
	if err != nil {
		return 0, err
	} else if booted == 0 {
		booted = readBooted() + int64(behind)>>tickBits<<tickBits
	}
	m, err := ebpf.NewMapWithOptions(bootedSpec, ebpf.MapOptions{PinPath: filepath.Join(pinDir, role)})
	if err != nil {
		return 0, err
	}
	defer m.Close()
	return booted, m.Put(uint32(0), booted)
}

// readBooted is in whole ticks, which adds no rounding to a reading.
func readBooted() int64 {
	return (readClock(unix.CLOCK_REALTIME) - readClock(unix.CLOCK_BOOTTIME)) >> tickBits << tickBits
}

const tickBits = 25

// ticks is clock_reading of bpf/packet/tunnel.h.
func ticks(time int64) uint16 { return max(uint16(time>>tickBits&0x3fff), 1) }

func readClock(clock int32) int64 {
	var now unix.Timespec
	_ = unix.ClockGettime(clock, &now) // it fails only for an unknown clock
	return now.Nano()
}
