package limit

import (
	"errors"
	"net/netip"
	"testing"
)

func TestASourceIsAnIPv4AddressOrAnIPv6Network(t *testing.T) {
	tally, held := BySource(), []string{"192.0.2.1", "2001:db8:0:1::1"}
	for _, client := range held {
		tally.Add(netip.MustParseAddr(client), 1)
	}
	for client, want := range map[string]error{"192.0.2.1": MaxPerSource, "192.0.2.2": nil, "2001:db8:0:1:f::2": MaxPerSource, "2001:db8:0:2::1": nil} {
		if err := tally.Admits(netip.MustParseAddr(client), Limits{MaxPerSource: 1}); !errors.Is(err, want) {
			t.Errorf("%s: %v", client, err)
		}
	}
	for _, client := range held {
		tally.Add(netip.MustParseAddr(client), -1)
	}
	if tally.all != 0 || len(tally.bySource) != 0 {
		t.Errorf("it keeps %+v", tally)
	}
}
