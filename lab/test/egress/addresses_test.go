package egress

import (
	"strings"
	"testing"

	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/fabric"
	"github.com/tidewater/relay/server/lab/labtest"
	"github.com/tidewater/relay/server/lab/test/crowd"
)

// sites are the ways in which a backend's packets find the fronts.
var sites = map[string]lab.Options{
	"health checks":            {Fronts: 2},
	"BGP":                      {Fronts: 2, Routers: 1, MTU: 1400},
	"keepalived, and a prefix": {Fronts: 2, Keepalived: true, Firewall: true},
	"three hosts":              {Fronts: lab.OnGateways, Stores: lab.OnGateways, Keepalived: true, SpareAddress: true, Firewall: true},
}

func start(t *testing.T, o lab.Options) *labtest.Fleet {
	t.Parallel()
	o.Gateways, o.Workers, o.EchoOnly = 3, 1, true
	return labtest.Start(t, o)
}

func fault(t *testing.T, f *labtest.Fleet, action, node string) {
	t.Helper()
	if err := f.Fault(t.Context(), action, node, ""); err != nil {
		t.Fatal(err)
	}
}

// finding returns the line in which a gateway's doctor speaks of the egress addresses.
func finding(f *labtest.Fleet, gateway string) string {
	for line := range strings.Lines(f.Relay("lab", "doctor", gateway).Stdout) {
		if fields := strings.Fields(line); len(fields) > 1 && fields[1] == "egress" {
			return line
		}
	}
	return ""
}

func awaitRoute(t *testing.T, f *labtest.Fleet, gateways ...string) (said string) {
	t.Helper()
	for _, gateway := range gateways {
		for tries := 0; ; tries++ { // each takes a second or more
			if said = finding(f, gateway); strings.Contains(said, "answered by way of the fronts") {
				break
			} else if tries == 20 {
				t.Fatalf("the doctor of %s says: %s", gateway, said)
			}
		}
	}
	return said
}

func TestBackendsReachTheEgressAddressesAtEverySite(t *testing.T) {
	for name, o := range sites {
		t.Run(name, func(t *testing.T) {
			o.Egress = true
			if said := awaitRoute(t, start(t, o), "gw1", "gw2", "gw3"); o.SpareAddress && !strings.Contains(said, "198.18.0.200/32 holds about 15") {
				t.Errorf("the doctor says: %s", said)
			}
		})
	}
}

func TestARunningFleetGainsEgressAddresses(t *testing.T) {
	f := start(t, lab.Options{Fronts: 2})
	clients := crowd.Gather(t, f, 30)
	if r := f.Relay("egress", "192.0.2.0/24"); r.Code != 1 || !strings.Contains(r.Stderr, "must be spare") {
		t.Errorf("a prefix with a VIP in it: %+v", r)
	}
	for range 2 {
		f.MustRelay("egress", fabric.Egress4.String(), fabric.Egress6.String())
	}
	awaitRoute(t, f, "gw1", "gw2", "gw3")
	clients.Check()

	fault(t, f, "kill", "store1")
	f.MustRelay("lab", "fault", "restart", "store1", "--wipe")
	awaitRoute(t, f, "gw2")
	clients.Check()

	if r := labtest.Run(t, f.Command("backbone", "ip", "route", "add", "blackhole", fabric.Egress4.String())); r.Code != 0 {
		t.Fatal(r)
	}
	if said := finding(f, "gw2"); !strings.HasPrefix(said, "failed") {
		t.Errorf("with no route, the doctor says: %s", said)
	}
}
