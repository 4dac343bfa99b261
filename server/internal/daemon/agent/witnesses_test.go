package agent

import (
	"net/netip"
	"testing"

	"github.com/tidewater/relay/server/internal/core/steering"
)

func TestAStrangerCannotMakeAGatewaySeemToHaveNoWitness(t *testing.T) {
	from := func(port uint16) steering.Flow {
		return steering.NewFlow(netip.AddrPortFrom(netip.MustParseAddr("198.51.100.1"), port), netip.MustParseAddrPort("192.0.2.1:7000"))
	}
	var w witnesses
	w.note(from(1), true)
	for port := range uint16(4 * maxWitnesses) {
		w.note(from(2+port), port%2 == 0)
	}
	if !w.any(func(f steering.Flow) bool { return f == from(1) }) {
		t.Error("it has forgotten its client")
	}
	if w.any(func(steering.Flow) bool { return false }) {
		t.Error("it has a witness, though none is left")
	}
}

func TestClientsWithoutSACKAreNominatedBesideThoseWithIt(t *testing.T) {
	var w witnesses
	const first = 2 * maxWitnesses // without
	for port := range uint16(2 * first) {
		w.note(steering.NewFlow(netip.AddrPortFrom(netip.MustParseAddr("198.51.100.1"), port), netip.MustParseAddrPort("192.0.2.1:7000")), port < first)
	}
	all := w.nominees()
	if len(all) != maxWitnesses {
		t.Fatalf("it nominated %d", len(all))
	}
	for i, f := range all {
		if lacks := f.Client.Port() >= first; lacks != (i%4 == 0) {
			t.Errorf("nominee %d lacks SACK: %v", i, lacks)
		}
	}
}
