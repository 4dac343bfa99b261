package store_test

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"

	"github.com/tidewater/relay/server/internal/control/store"
)

// The store has one endpoint, as behind a balancer, and its other members have names that say nothing of their hosts.
func TestAMemberOnNoKnownHostCountsAsOnEachThatIsDrained(t *testing.T) {
	e := startEtcd(t)
	e.server.AddMember()
	stopThird := e.server.AddMember()
	one, another := []netip.Addr{netip.MustParseAddr("10.0.0.1")}, []netip.Addr{netip.MustParseAddr("10.0.0.2")}
	var voters store.Voters
	awaitSpare := func(want bool) {
		e.eventually(func() (err error) {
			voters, err = e.ListVoters(e.ctx)
			if voters.CanSpare(one) {
				t.Errorf("each has a port of its own, so one host may have two of %+v", voters)
			}
			for i := range voters { // as if each had a host of its own
				voters[i].PeerPort = "2380"
			}
			if err == nil && (len(voters) != 3 || !voters.MayBeAt(one...) || voters.CanSpare(one) != want) {
				return fmt.Errorf("the members are %+v", voters)
			}
			return err
		})
	}
	awaitSpare(true)
	if voters.CanSpare(one, another) {
		t.Errorf("two hosts may have two of %+v", voters)
	}
	stopThird()
	awaitSpare(false)
}

func TestAMemberOnNoKnownHostThatIsDownStopsNoOtherHostsDrain(t *testing.T) {
	at := func(addr string) []netip.Addr { return []netip.Addr{netip.MustParseAddr(addr)} }
	voters := store.Voters{{Addrs: at("10.0.2.1"), Healthy: true}, {Addrs: at("10.0.2.2"), Healthy: true}, {}}
	if !voters.CanSpare(at("10.0.0.1"), at("10.0.0.2")) || voters.CanSpare(at("10.0.2.1")) {
		t.Error("only the two that are up are needed")
	}
}

func TestAHostWithOneKnownMemberMayHaveAnother(t *testing.T) {
	host := []netip.Addr{netip.MustParseAddr("10.0.0.1")}
	for port, spare := range map[string]bool{"2380": true, "2480": false} {
		voters := store.Voters{{Addrs: host, PeerPort: "2380", Healthy: true}, {PeerPort: "2380", Healthy: true}, {PeerPort: port, Healthy: true}}
		if voters.CanSpare(host) != spare {
			t.Errorf("with the third at port %s, it should be %t", port, spare)
		}
	}
}

func TestAHostThatListensAtThePeerPortOnTwoAddressesHasTwoMembers(t *testing.T) {
	host := []netip.Addr{netip.MustParseAddr("10.0.0.1")}
	unknown := store.Voter{PeerPort: "2380", Healthy: true}
	for listening, spare := range map[string]bool{
		"10.0.0.1:2380 10.0.0.2:2380":      false,
		"10.0.0.1:2380 10.0.0.2:2379":      true,
		"10.0.0.1:2380 [2001:db8::1]:2380": true,
	} {
		var listeners []netip.AddrPort
		for _, at := range strings.Fields(listening) {
			listeners = append(listeners, netip.MustParseAddrPort(at))
		}
		for _, first := range []store.Voter{unknown, {Addrs: host, PeerPort: "2380", Healthy: true}} {
			if got := (store.Voters{first, unknown, unknown}).Supposing(host, listeners).CanSpare(host); got != spare {
				t.Errorf("with %s, and the first at %v, it can be spared: %t", listening, first.Addrs, got)
			}
		}
	}
}
