package sockdiag_test

import (
	"net"
	"net/netip"
	"testing"

	"github.com/tidewater/relay/server/internal/kernel/sockdiag"
	"github.com/tidewater/relay/server/internal/testkit/netnstest"
)

func TestADumpOfSeveralDatagramsIsReadWholeAndLeavesNothingBehind(t *testing.T) {
	const listeners = 800
	var diag *sockdiag.Conn
	netnstest.New(t).Do(func() (err error) {
		for i := range listeners {
			l, err := net.ListenTCP("tcp4", &net.TCPAddr{Port: 2000 + i})
			if err != nil {
				return err
			}
			t.Cleanup(func() { l.Close() })
		}
		diag, err = sockdiag.OpenForLookups()
		return err
	})
	defer diag.Close()
	for range 2 {
		addrs, err := diag.ListenerAddrs()
		distinct := map[netip.AddrPort]bool{}
		for _, addr := range addrs {
			distinct[addr] = true
		}
		if err != nil || len(addrs) != listeners || len(distinct) != listeners {
			t.Fatalf("it listed %d, of which %d differ: %v", len(addrs), len(distinct), err)
		}
		if state, err := diag.Lookup(netip.MustParseAddrPort("127.0.0.1:1"), netip.MustParseAddrPort("127.0.0.1:2")); err != nil || state != sockdiag.None {
			t.Fatalf("the next lookup found %v: %v", state, err)
		}
	}
}
