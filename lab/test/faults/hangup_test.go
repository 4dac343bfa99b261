package faults

import (
	"syscall"
	"testing"

	"github.com/tidewater/relay/server/lab/test/faults/rig"
)

func TestTheDaemonsOutliveAHangup(t *testing.T) {
	r := rig.Start(t, withStores(1))
	for node, role := range map[string]string{"gw1": "agent", "front1": "front", "store1": "store"} {
		r.Signal(node, role, syscall.SIGHUP)
	}
	cycle(t, r, "gw1") // which takes all three
}
