package handoff

import (
	"net/netip"
	"strings"
	"testing"

	"github.com/tidewater/relay/server/internal/core/steering"
)

func TestATargetThatLacksAPortRefusesBucketsIfItsSourceAsks(t *testing.T) {
	for _, all := range []bool{false, true} {
		o := Offer{Claims: []steering.Claim{{Epoch: 2}}, Services: []Demand{{Port: vip.Port()}, {Port: 7001}}, AllServices: all}
		if refuse, refused := answer(newNode(0), 1, o).(Refuse); refused != all || all && refuse.Reason != noWorkerFor(7001) {
			t.Errorf("asked for all services: %t; refused: %t, %v", all, refused, refuse.Reason)
		}
	}
}

func TestATargetMustListenAtEveryVIPThatItsSourceDoes(t *testing.T) {
	vips := []netip.Addr{vip.Addr(), netip.MustParseAddr("2001:db8::1")}
	n, _ := Recover(Config{Self: here, Layout: steering.Layout{VIPs: vips, Buckets: 256}}, 0, Leftovers{})
	o := Offer{Claims: []steering.Claim{{Epoch: 2}}, Services: []Demand{{Port: 7001}}, AllServices: true}

	n.Step(0, Joined{Worker: 1, Process: 1, Port: 7001, Capacity: 5, VIPs: vips[:1]})
	n.Step(0, Ready{Worker: 1})
	if f := n.Fitness(o.Services); !f.Partial() || !strings.Contains(f.Trouble.Text, "[2001:db8::1]:7001") {
		t.Errorf("at one VIP of two, a probe would say %+v", f)
	}
	if _, refused := answer(n, 1, o).(Refuse); !refused {
		t.Error("at one VIP of two, it takes the bucket")
	}

	n.Step(0, Joined{Worker: 2, Process: 2, Port: 7001, Capacity: 5, VIPs: vips[1:]})
	n.Step(0, Ready{Worker: 2})
	if _, admitted := answer(n, 2, o).(Admit); !admitted || n.Fitness(o.Services).Trouble.Given() {
		t.Errorf("with a worker at each VIP: admitted %t, %+v", admitted, n.Fitness(o.Services))
	}
}
