package egress

import (
	"net/netip"
	"testing"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
)

func TestAWorkerMayDialOnlyWhatIsAllowed(t *testing.T) {
	app := Worker{User: "app", UID: 900}
	for _, c := range []struct {
		rule, backend string
		want          bool
	}{
		{"10.0.1.5", "10.0.1.5:80", true},
		{"10.0.1.5", "10.0.1.6:80", false},
		{"10.0.1.0/24:443", "10.0.1.6:443", true},
		{"10.0.1.0/24:443", "10.0.1.6:22", false},
		{"2001:db8::5", "[2001:db8::5]:80", true},
		{"[2001:db8::/64]:443", "[2001:db8::5]:443", true},
		{"::/0", "10.0.1.5:80", false},
		{"app@10.0.1.5:80", "10.0.1.5:80", true},
		{"900@10.0.1.5", "10.0.1.5:80", true},
		{"other@10.0.1.5", "10.0.1.5:80", false},
	} {
		rule, err := ParseBackend(c.rule)
		if got := (Backends{rule}).allow(app, netip.MustParseAddrPort(c.backend)); err != nil || got != c.want {
			t.Errorf("%s allows %s: %v, error %v", c.rule, c.backend, got, err)
		}
	}
	for _, text := range []string{"", "db.example:5432", "10.0.1.5:0", "10.0.1.5:", "10.0.1.5:65536", "@10.0.1.5", "10.0.1.0/33"} {
		if _, err := ParseBackend(text); err == nil {
			t.Errorf("%q is taken for a backend", text)
		}
	}
}

// NoAddress lets the library dial from the host, which a backend that is not allowed must not.
func TestTheAgentRefusesADialWithoutSendingAnything(t *testing.T) {
	gateway := fleet.Gateway{Peer: steering.Peer{Addr: netip.MustParseAddr("10.0.1.2")}}
	d := Dialer{
		Layout:  steering.Layout{Buckets: 1024, Egress: []netip.Prefix{netip.MustParsePrefix("10.0.1.9/32")}},
		Allowed: Backends{{Prefix: netip.MustParsePrefix("10.0.1.0/24")}},
		IsOwn:   func(netip.Addr) bool { return false },
		Fleet:   func() fleet.Members { return fleet.Members{Gateways: []fleet.Gateway{gateway}} },
	}
	for backend, want := range map[string]reason.Code{"10.0.2.5:80": reason.Other, "10.0.1.2:80": reason.NoAddress, "10.0.1.9:80": reason.NoAddress} {
		if _, err := d.Connect(t.Context(), Worker{}, d.Layout.Leg(0, netip.MustParseAddrPort(backend), 0)); reason.Of(err) != want {
			t.Errorf("a dial to %s is answered with %v, want %v", backend, err, want)
		}
	}
}
