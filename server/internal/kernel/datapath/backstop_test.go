package datapath

import (
	"os"
	"testing"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// Under keepalived the VIP is an address of the front.
func TestAFrontWithoutItsProgramsResetsNobody(t *testing.T) {
	needTCX(t)
	eachFamily(t, func(t *testing.T, flow steering.Flow) {
		f := newFleet(t)
		f.frontHost.IP("addr add "+vip4.String()+" dev eth0", "addr add "+vip6.String()+" dev eth0 nodad")
		f.gateway.serveEcho(flow.Service)
		c := f.client.dial(flow)
		echo(t, c, 1, func() {})
		must(t, os.RemoveAll(f.frontHost.config.PinDir+"/front"))
		await(t, "the programs to go", func() bool { return len(f.frontHost.ingressPrograms()) == 0 })
		echo(t, c, 1, func() {
			await(t, "a segment to be kept from the stack", func() bool { return counters(t, f.front)["drop_unsteered"] > 0 })
			// The kernel takes them off one by one, and no front starts while an earlier one has any left.
			await(t, "those of the other hooks to go", func() (gone bool) {
				f.frontHost.Do(func() error { gone = checkSolePins(f.frontHost.config.PinDir+"/front") == nil; return nil })
				return gone
			})
			front := f.frontHost.openFront()
			front.Steer(layout.Bucket(flow), gateAddr, 1)
		})
	})
}
