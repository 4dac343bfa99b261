package datapath

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

// Yield keeps in this host's ARP and neighbour advertisements for the VIPs, for d from now. Zero ends that,
// but the front takes no new client until it is [Front.Sure], since a rival may claim them back.
func (f *Front) Yield(d time.Duration) error {
	var until uint64
	if d > 0 {
		var now unix.Timespec
		_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &now) // it cannot fail
		until = uint64(now.Nano() + d.Nanoseconds())
	}
	f.standing.tryingUntil.Store(readClock(unix.CLOCK_BOOTTIME) + int64(d+10*time.Second)) // a claim may wait seconds for the kernel's lock on links
	if err := f.objects.Yielding.Put(uint32(0), until); err != nil {
		return fmt.Errorf("yield the VIPs: %w", err)
	}
	return nil
}
