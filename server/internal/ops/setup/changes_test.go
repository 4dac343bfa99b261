package setup

import (
	"net/netip"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/core/fleet"
)

func at(last byte) netip.Addr { return netip.AddrFrom4([4]byte{10, 0, 0, last}) }

func fleetOf(names string) Fleet {
	f := Fleet{Hosts: map[string]netip.Addr{}, Network: Network{VIPs: []netip.Addr{at(200), netip.MustParseAddr("2001:db8::1")}}}
	for _, name := range strings.Fields(names) {
		f.Hosts[name] = at(name[0])
	}
	return f
}

// setUp returns the tickets of a first run, and the host on which that was.
func setUp(t *testing.T, f Fleet, host string) (dir string, _ machine) {
	dir, root := t.TempDir(), t.TempDir()
	authority, err := pki.NewAuthority()
	succeed(t, err)
	for _, name := range f.Names() {
		succeed(t, f.writeTicket(dir, name, authority))
	}
	f.Addr = f.Hosts[host]
	files := Ticket{Fleet: f, Name: host}.files()
	files[configDir+"/"+pki.CAFile] = "an authority"
	for path, body := range files {
		succeed(t, writeUnlessEdited(filepath.Join(root, path), body, func(string) {}))
	}
	return dir, readMachine(root)
}

func TestASecondRunIsRefusedWhatItCannotCarryOut(t *testing.T) {
	dir, host := setUp(t, fleetOf("a b c d e f"), "e")
	for name, c := range map[string]struct {
		change func(*Fleet)
		words  string
	}{
		"nothing":                   {func(*Fleet) {}, ""},
		"another host":              {func(f *Fleet) { f.Hosts["g"] = at(7) }, ""},
		"a host fewer":              {func(f *Fleet) { delete(f.Hosts, "f") }, ""},
		"a member's replacement":    {func(f *Fleet) { delete(f.Hosts, "c"); f.Hosts["c2"] = at('c') }, ""},
		"the grace and the VRID":    {func(f *Fleet) { f.Grace, f.VRID = time.Hour, 9 }, ""},
		"no member":                 {func(f *Fleet) { *f = fleetOf("d e f") }, "the store"},
		"a member fewer":            {func(f *Fleet) { delete(f.Hosts, "c") }, "the store"},
		"a member's address":        {func(f *Fleet) { f.Hosts["c"] = at(7) }, "the store"},
		"a name that sorts first":   {func(f *Fleet) { f.Hosts["0"] = at(7) }, "the store"},
		"another VIP":               {func(f *Fleet) { f.VIPs = append(f.VIPs, at(201)) }, "VIPs cannot change"},
		"a VIP fewer":               {func(f *Fleet) { f.VIPs = f.VIPs[:1] }, "VIPs cannot change"},
		"an egress address":         {func(f *Fleet) { f.Egress = []netip.Prefix{netip.PrefixFrom(at(201), 32)} }, "relay egress"},
		"BGP in keepalived's place": {func(f *Fleet) { f.Routers = []netip.Addr{at(1)} }, "--router"},
	} {
		f := fleetOf("a b c d e f")
		c.change(&f)
		for known, err := range map[string]error{"the tickets": f.checkRepeat(dir, machine{}), "the host": f.checkRepeat(t.TempDir(), host)} {
			if (err == nil) != (c.words == "") || err != nil && !strings.Contains(err.Error(), c.words) {
				t.Errorf("%s, judged by %s alone: %v", name, known, err)
			}
		}
	}
}

func TestAStoreOfOneDoesNotGrow(t *testing.T) {
	if fleetOf("a b c").checkRepeat(setUp(t, fleetOf("a"), "a")) == nil {
		t.Error("its member would set its data aside")
	}
}

func TestTheRunningFleetHasTheLastWord(t *testing.T) {
	first := fleetOf("a b c d")
	dir, host := setUp(t, first, "a")
	host.running.Layout, host.running.Members.Fronts = first.layout(), []fleet.Front{{Name: "d", Addr: at('d')}}
	if err := fleetOf("a b c").checkRepeat(dir, host); err == nil || !strings.Contains(err.Error(), "relay remove") {
		t.Errorf("without a host that serves: %v", err)
	}

	grown := first
	grown.Egress = []netip.Prefix{netip.PrefixFrom(at(201), 32)}
	host.running.Layout = grown.layout()
	succeed(t, first.checkRepeat(dir, host))
	succeed(t, grown.checkRepeat(dir, host))
	succeed(t, host.checkGuarded(grown.layout(), first.storeAddrs()))

	fewer := first
	fewer.VIPs = first.VIPs[:1]
	host.running.Layout = fewer.layout()
	succeed(t, fewer.checkRepeat(dir, host))
	if first.checkRepeat(dir, host) == nil || host.checkGuarded(fewer.layout(), first.storeAddrs()) == nil {
		t.Error("an address that the gate does not guard was let through")
	}
}
