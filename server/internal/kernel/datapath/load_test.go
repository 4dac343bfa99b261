package datapath

import (
	"net/netip"
	"os"
	"testing"

	"github.com/cilium/ebpf"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// verifierBudget is well short of the kernel's limit of a million instructions, since no list of settings has every user's.
const verifierBudget = 300_000

// sampleSettings differ in all that decides which code is live. The verifier's work does not always grow with that.
func sampleSettings() map[string]settings {
	egress := []netip.Prefix{netip.MustParsePrefix("198.51.100.0/24"), netip.MustParsePrefix("2001:db8:1::/120")}
	most := []netip.Addr{vip4, vip6}
	for len(most) < MaxVIPs {
		most = append(most, most[len(most)-2].Next())
	}
	with := func(vips []netip.Addr, egress []netip.Prefix, switches uint32) settings {
		s := layoutSettings(steering.Layout{VIPs: vips, Egress: egress, Buckets: layout.Buckets, HashKey: layout.HashKey})
		s.Addr, s.Link, s.Tap, s.Mtu, s.Incarnation, s.Booted = packAddr(gateAddr), 2, 3, 1500, 1<<40, 1<<60
		s.SharesKernel, s.HasOpenPorts = switches, switches
		return s
	}
	return map[string]settings{
		"one VIP":              with(most[:1], nil, 0),
		"two VIPs, and egress": with(most[:2], egress, 1),
		"most VIPs":            with(most, egress[:1], 0),
	}
}

// "make check-ebpf" runs this on the oldest kernel, whose verifier is the hardest to satisfy.
func TestEveryProgramLoads(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("needs root")
	}
	samples := sampleSettings()
	samples["the doctor's"] = probeSettings()
	for name, s := range samples {
		for _, read := range []func() (*ebpf.CollectionSpec, error){loadFront, loadGate} {
			loaded, err := loadWith(read, s)
			if err != nil {
				t.Fatalf("with %s: %v", name, err)
			}
			wantWithinBudget(t, name, loaded)
		}
	}
	spec, err := loadBinds()
	must(t, err)
	binds, err := ebpf.NewCollection(spec)
	must(t, err)
	wantWithinBudget(t, "no settings", binds)
}

func wantWithinBudget(t *testing.T, settings string, loaded *ebpf.Collection) {
	defer loaded.Close()
	for name, program := range loaded.Programs {
		info, err := program.Info()
		must(t, err)
		switch n, known := info.VerifiedInstructions(); {
		case !known:
			t.Errorf("the kernel does not say what %s took to verify", name)
		case n > verifierBudget:
			t.Errorf("%s, with %s: %d instructions verified, of a budget of %d. Make a function that many paths reach global", name, settings, n, verifierBudget)
		case n > verifierBudget/20:
			t.Logf("%s, with %s: %d instructions verified", name, settings, n)
		}
	}
}
