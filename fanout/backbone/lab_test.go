package backbone

import (
	"net/netip"
	"strings"
	"testing"
)

func init() { hostAddrs = func() []netip.Addr { return nil } } // the tests' own host may be a lab

func TestOnlyALabsAddressesNeedNoSecret(t *testing.T) {
	for addrs, want := range map[string]bool{ // the log's, and then the host's
		"198.18.3.1 10.0.0.9": true, "2001:db8:0:3::1": true, "0.0.0.0 198.18.10.1 203.0.113.1 2001:db8::1": true,
		"10.0.0.9 198.18.3.1": false, "0.0.0.0 198.18.3.1 10.0.0.9": false, ":: 198.18.3.1 fd00::9": false, "0.0.0.0": false,
	} {
		var all []netip.Addr
		for addr := range strings.FieldsSeq(addrs) {
			all = append(all, netip.MustParseAddr(addr))
		}
		if inLab(all[0], all[1:]) != want {
			t.Errorf("%s: want %t", addrs, want)
		}
	}
}
