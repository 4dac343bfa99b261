package repair

import (
	"encoding/binary"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/internal/brake"
	"github.com/tidewater/relay/internal/nolinger"
	"github.com/tidewater/relay/internal/workerlink"
)

// BBR cannot be primed past its startup, in which it sends at nearly three
// times the path's rate until the rate stops growing. For a flow that already
// fills its path, that means heavy loss. So a brake, a pacing limit at the
// source's estimate, stays on for the few round trips that startup takes.
//
// If this process dies meanwhile, the socket's worker releases the brake. Its
// low bits tell a dump that it is not the application's.

const (
	brakeRoundTrips = 8
	minBrakeTime    = 20 * time.Millisecond
	maxBrakeTime    = 4 * time.Second
)

// maxBrakes is small beside the quarter of its descriptors that an agent keeps from handoffs, since each brake takes one.
func maxBrakes() int { return min(1024, workerlink.DescriptorLimit()/16) }

func (o Option) isBrake() bool {
	return o.is(soMaxPacingRate) && brake.Is(binary.NativeEndian.Uint64(o.Value))
}

func brakeTime(p Path) time.Duration {
	return min(max(brakeRoundTrips*micros(p.RttMicros), minBrakeTime), maxBrakeTime)
}

func (s *socket) applyBrake(bandwidth uint64) {
	if bandwidth > 0 {
		rate := brake.Near(bandwidth)
		s.write(soMaxPacingRate, bytesOf(&rate))
	}
}

// brakes holds a descriptor for each socket whose brake is on. Its lock is
// never held during a call on a socket, which that socket's worker could hold up.
type brakes struct {
	mu     sync.Mutex
	timers map[*time.Timer]int
}

// releaseLater releases the brake at once if it cannot keep the socket.
func (b *brakes) releaseLater(fd int, after time.Duration) {
	if !b.keep(fd, after) {
		brake.Release(fd)
	}
}

func (b *brakes) keep(fd int, after time.Duration) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.timers) >= maxBrakes() {
		return false
	}
	kept, err := unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return false
	}
	if b.timers == nil {
		b.timers = map[*time.Timer]int{}
	}
	var timer *time.Timer
	timer = time.AfterFunc(after, func() {
		brake.Release(kept)
		nolinger.Close(kept)
		b.mu.Lock()
		defer b.mu.Unlock()
		delete(b.timers, timer)
	})
	b.timers[timer] = kept
	return true
}

// releaseAll waits no longer than a brake can last.
func (b *brakes) releaseAll() {
	b.mu.Lock()
	for timer := range b.timers {
		if timer.Stop() {
			timer.Reset(0)
		}
	}
	b.mu.Unlock()
	for begun := time.Now(); b.count() > 0 && time.Since(begun) < maxBrakeTime; {
		time.Sleep(time.Millisecond)
	}
}

func (b *brakes) count() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return len(b.timers)
}
