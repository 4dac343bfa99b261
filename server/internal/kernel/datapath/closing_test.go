package datapath

import (
	"io"
	"net"
	"testing"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// The server repeats its FIN while the client's acknowledgements are held. The first of those ends the socket.
func TestARepeatedLastAcknowledgementDrawsNoReset(t *testing.T) {
	eachFamily(t, func(t *testing.T, flow steering.Flow) {
		f := newFleet(t)
		f.client.Sysctl("net.ipv4.tcp_invalid_ratelimit", "0")
		f.gate.SetRecord(slot, steering.Record{Phase: steering.Aborted})
		routeAll(f.gate, inHandoff)
		f.gateway.serve(flow.Service, func(c net.Conn) {
			_, _ = io.Copy(io.Discard, c) // the client checks the outcome
			f.gate.SetPhase(slot, steering.Holding)
		})
		c := f.client.dial(flow)
		must(t, c.CloseWrite())
		_, err := io.ReadAll(c)
		must(t, err)
		await(t, "two acknowledgements", func() bool { return counters(t, f.gate)["held"] >= 2 })

		f.gate.SetPhase(slot, steering.Aborted)
		await(t, "a reset to be fenced", func() bool { return counters(t, f.gate)["fenced_reset"] > 0 })

		all, err := f.gate.Lingering()
		must(t, err)
		if left := f.gate.Lingers(flow); left <= 0 || left > lingering || len(all) != 1 || all[0] != flow {
			t.Errorf("the agent is told that it lingers for %v, and that these do: %v", left, all)
		}
	})
}
