package datapath

import (
	"fmt"
	"time"

	"github.com/cilium/ebpf"

	"github.com/tidewater/relay/server/internal/kernel/nic"
)

const (
	ticksName = "relay-ticks"
	tickEvery = 110 * time.Millisecond // just over ASK_EVERY
)

// keepTicks gives the front frames to make questions of, with no daemon and no traffic: see bpf/liveness/standing.h.
func (f *Front) keepTicks() (changed bool, err error) {
	device, changed, err := nic.Ticker(ticksName, tickEvery)
	if err != nil {
		return false, fmt.Errorf("start the timer of the link %s: %w", ticksName, err)
	}
	added, err := keepFilter(device, ebpf.AttachTCXEgress, "relay-front-tick", f.objects.FrontTick)
	return changed || added, err
}
