package capture

import (
	"net/netip"
	"testing"
	"time"
)

// What follows the gap must be a tail, which fitted where the rest did not.
func TestANarrowedPathExplainsNoSkipButATails(t *testing.T) {
	v6 := Flow{netip.MustParseAddrPort("[2001:db8::1]:7001"), netip.MustParseAddrPort("[2001:db8:1::1]:40000")}
	for _, length := range []uint32{0, 2856} {
		life := []Segment{sent(0, 0, 0, 100, 1, 1), sent(1, 0, 2956, length, 1, 2), sent(1, 0, 100, 2856, 1, 3)}
		if len(Check(Trace{Gateways: []string{"gw1", "gw2"}, Flows: map[Flow][]Segment{v6: life}}, Expectations{MaxMoves: 1, PathMTU: 1400}).Breaches) == 0 {
			t.Errorf("a skip before %d bytes was excused", length)
		}
	}
}

func TestOnlyWhatANarrowedPathExplainsMayBeSkipped(t *testing.T) {
	v6 := Flow{netip.MustParseAddrPort("[2001:db8::1]:7001"), netip.MustParseAddrPort("[2001:db8:1::1]:40000")}
	for name, c := range map[string]struct {
		flow        Flow
		mtu         int
		gap, resent uint32
		kept        bool
	}{
		"two segments of the old size": {v6, 1400, 2856, 2856, true},
		"the path was never narrowed":  {v6, 0, 2856, 2856, false},
		"over IPv4":                    {flow, 1400, 2856, 2856, false},
		"it would have fitted":         {v6, 1400, 1328, 1328, false},
		"a byte is never sent":         {v6, 1400, 2856, 2855, false},
		"more than a batch":            {v6, 1400, maxBatch + 1, maxBatch + 1, false},
	} {
		life := []Segment{sent(0, 0, 0, 100, 1, 1), sent(1, 0, 100+c.gap, 589, 1, 2), sent(1, 0, 100, c.resent, 1, 3)}
		for i := range life {
			life[i].Time = time.Duration(i)
		}
		summary := Check(Trace{Gateways: []string{"gw1", "gw2"}, Flows: map[Flow][]Segment{c.flow: life}}, Expectations{MaxMoves: 1, PathMTU: c.mtu})
		if kept := len(summary.Breaches) == 0; kept != c.kept {
			t.Errorf("%s: the capture found %+v", name, summary.Breaches)
		}
	}
}
