package faults

import (
	"testing"
	"time"

	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/test/faults/rig"
)

// front2's daemon starts after gw1's reboot, so it has not seen one (H62).
func TestAFrontThatHasJustBootedTellsOneWithNoDaemon(t *testing.T) {
	r := rig.Start(t, lab.Options{Workers: 1, EchoOnly: true, Gateways: 2, Fronts: 2})
	r.Do("kill-agent", "front1")
	r.Do("cut", "front1") // so that front2 cannot tell it before then
	r.MustRelay("drain", "gw1")
	r.Do("kill", "gw1")
	r.Do("restart", "gw1")
	r.Do("kill", "front2")
	r.Do("restart", "front2")
	r.Do("heal", "front1")
	r.Eventually("the router used front1 again", func() bool { return r.Routed("front1") })
	r.Eventually("every new client was served", func() bool { return r.Unserved(120, 900*time.Millisecond) == 0 })
}

// Too few fronts do better for these to go on standby (H63).
func TestFrontsWithoutTheStoreSendNobodyToADeadGateway(t *testing.T) {
	r := rig.Start(t, lab.Options{Workers: 1, EchoOnly: true, Gateways: 2, Fronts: 4})
	r.Between("cut", "store1", "front2", "front3", "front4")
	r.Do("kill", "gw1")
	r.Eventually("every new client was served", func() bool { return r.Unserved(120, 900*time.Millisecond) == 0 })
}
