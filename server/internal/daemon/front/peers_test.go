package front

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// If its peers counted a refusal, they would take a fault of their own for one that all share.
func TestAFrontTellsARefusalFromSilence(t *testing.T) {
	gateway := func(n byte) fleet.Gateway {
		return fleet.Gateway{Peer: steering.Peer{Addr: netip.AddrFrom4([4]byte{10, 0, 0, n}), Incarnation: 7}, Mode: fleet.Serving, Life: fleet.Alive}
	}
	m := fleet.Members{Gateways: []fleet.Gateway{gateway(1), gateway(2)}}
	f := &front{table: newTable(routes{}, nil, nil, quietMeter()), announcer: &announcer{}}
	f.memo.Store(&memo{})
	f.memo.Load().Members = m
	detector := failover.NewDetector(time.Minute)
	check := func(when string, rounds int, refused bool, unheard int64, answers ...failover.Answer) {
		t.Helper()
		for range rounds {
			f.heard(detector.Round(m, answers, failover.Evidence{}, nil, func(netip.Addr) uint64 { return 0 }))
		}
		if f.unwelcome.Load() != refused || int64(len(f.unheardNames())) != unheard {
			t.Errorf("%s: it is refused: %t, and tells its peers of %d unheard", when, f.unwelcome.Load(), int64(len(f.unheardNames())))
		}
	}
	one, two := failover.Answer{Peer: m.Gateways[0].Peer}, failover.Answer{Peer: m.Gateways[1].Peer}
	check("before any gate has answered", 1, false, 0)
	check("while one is silent", 20, false, 1, one)
	check("once that has refused it", 20, true, 0, one, failover.Answer{Peer: two.Peer, Stranger: true})
	check("once that has accepted it", 1, false, 0, one, two)
}

// A new front does not wait for a silent gateway, which may then turn out not to know it (W67).
func TestAFrontThatAGateRefusesMakesWayWithNoPeersWord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &front{Config: Config{Identity: &pki.Identity{}}, announcer: &announcer{}}
		f.unwelcome.Store(true)
		go f.compare(t.Context())
		if time.Sleep(compareEvery); f.announcer.trouble() != "" {
			t.Error("it made way at once, though a gate that has just booted refuses every front")
		}
		if time.Sleep(changeAfter * compareEvery); f.announcer.trouble() == "" {
			t.Error("it stayed preferred")
		}
	})
}
