package datapath

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

// Yield keeps in this host's ARP and neighbour advertisements for the VIPs, for d from now. Zero ends that.
func (f *Front) Yield(d time.Duration) error {
	var until uint64
	if d > 0 {
		var now unix.Timespec
		_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &now) // it cannot fail
		until = uint64(now.Nano() + d.Nanoseconds())
	}
	if err := f.objects.Yielding.Put(uint32(0), until); err != nil {
		return fmt.Errorf("yield the VIPs: %w", err)
	}
	return nil
}
