package datapath

import (
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// lingering is LINGERING of bpf/handoff/closing.h.
const lingering = 5 * time.Second

func lingersFor(noted time.Duration) time.Duration {
	return max(noted+lingering-time.Duration(readClock(unix.CLOCK_BOOTTIME)), 0)
}

// Lingers returns for how much longer the gate keeps f's resets in, because its client closed first and may repeat its last ACK.
func (g *Gate) Lingers(f steering.Flow) time.Duration {
	var noted time.Duration
	key := f.Key()
	if g.objects.LastAcks.Lookup(&key, &noted) != nil {
		return 0
	}
	return lingersFor(noted)
}

// Lingering returns every flow for which [Gate.Lingers] is not zero.
func (g *Gate) Lingering() (all []steering.Flow, err error) {
	err = forEach(g.objects.LastAcks, func(key steering.FlowKey, noted time.Duration) {
		if lingersFor(noted) > 0 {
			all = append(all, key.Flow())
		}
	})
	return all, err
}
