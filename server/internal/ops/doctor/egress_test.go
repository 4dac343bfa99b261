package doctor

import (
	"net"
	"net/netip"
	"testing"

	"github.com/tidewater/relay/server/internal/core/steering"
)

func TestOnlyTheBackendsOwnAnswerShowsARoute(t *testing.T) {
	leg := steering.Flow{Client: netip.MustParseAddrPort("198.18.3.1:9"), Service: netip.MustParseAddrPort("192.0.2.130:258")}
	for _, c := range []struct {
		from    string
		segment []byte
		want    bool
	}{
		{"198.18.3.1", []byte{0, 9, 1, 2, 0xff}, true},
		{"198.18.2.1", []byte{0, 9, 1, 2, 0xff}, false},
		{"198.18.3.1", []byte{0, 8, 1, 2, 0xff}, false},
		{"198.18.3.1", []byte{0, 9, 1, 3, 0xff}, false},
		{"198.18.3.1", []byte{0, 9}, false},
	} {
		if got := answers(leg, net.ParseIP(c.from), c.segment); got != c.want {
			t.Errorf("%x from %s: %t", c.segment, c.from, got)
		}
	}
}
