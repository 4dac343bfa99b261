package datapath

import (
	"testing"

	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/steering"
)

func TestAFrontsKernelRunsOnlyErrandsThatHaveItsOwnKey(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	pinger, key := f.peerHost.openPinger(layout), [16]byte{0: 1, 15: 2}
	must(t, f.front.OfferClaimKey(key))
	e := failover.Errand{Gateway: steering.Peer{Addr: gateAddr, Incarnation: f.gate.settings.Incarnation}, Refuse: true}
	e.Front.Addr, e.Front.ClaimKey = frontAddr, layout.HashKey
	await(t, "a refusal of the hash key", func() bool { pinger.Send(e); return counters(t, f.front)["drop_bad_signal"] > 0 })

	e.Front.ClaimKey = key
	for _, e.Refuse = range []bool{false, true} {
		await(t, "the ward's reply", func() bool {
			pinger.Send(e)
			r := pinger.Replies().Wards
			return len(r) > 0 && r[0].Gateway == e.Gateway && r[0].Heard != failover.LongAgo && r[0].Refuses == e.Refuse
		})
		if _, refused := f.front.Refused(gateAddr); refused != e.Refuse {
			t.Errorf("after %+v, refused is %t", e, refused)
		}
	}
}

func TestASuccessorWithNoAgentKeepsGettingProofs(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	f.gateway.serveEcho(flow4.Service)
	c := f.client.dial(flow4)
	echo(t, c, 1, func() {})
	must(t, f.gate.Nominate([]steering.Flow{flow4}))
	f.succeed(t)
	beat, pinger, last := f.unansweredHeartbeat(), f.frontHost.openPinger(layout), failover.LongAgo
	for range 2 {
		await(t, "a newer proof", func() (newer bool) {
			beat()
			pinger.Ask(failover.Question{Gate: peerAddr, About: gateAddr})
			for _, r := range pinger.Replies().Gates {
				newer, last = newer || r.Proof < last/2, r.Proof
			}
			return newer
		})
	}
}
