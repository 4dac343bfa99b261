package upgrade

import (
	"os"
	"testing"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/labtest"
	"github.com/tidewater/relay/server/lab/test/crowd"
)

// beforeRoles is the last release whose certificates had no roles. What it stored still opens, though no connection moves to or from it.
const beforeRoles = "4c1246d1"

func TestAFleetFromBeforeRolesIsRaisedOnceItsCertificatesHaveThem(t *testing.T) {
	t.Parallel()
	f := startReleased(t, beforeRoles, lab.Options{Gateways: 3, Fronts: 1, Workers: 1, EchoOnly: true})
	authority, err := pki.OpenAuthority(f.Dir() + "/authority")
	check(t, err)
	stores, operator := f.Access()
	nodes := []string{"store1", "front1", "gw1", "gw2"}
	check(t, authority.IssueFor(pki.Lifetime, 0, operator, "operator"))
	for _, name := range nodes {
		check(t, authority.IssueFor(pki.Lifetime, 0, f.Dir()+"/nodes/"+name+"/certs", name, f.MustStatus().Node(name).Addrs...))
	}
	clients := crowd.Gather(t, f.Fleet, 20)
	pins, err := f.PinDir("gw1")
	check(t, err)
	refused(t, f.try("version", "--can-replace", pins), "first run 'relay raise-version'")

	f.install(thisBuild, daemons...)
	f.fault("restart-agent", append(nodes, "gw3")...)
	f.do("drain", "gw3")
	f.fault("kill", "gw3")
	refused(t, f.try("remove", "gw3"), "gw3 is removed", "the old key still counts", "relay raise-version")
	refused(t, f.try("raise-version"), "lacks the role")
	f.fault("renew-cert", nodes...)
	stale := t.TempDir()
	check(t, os.CopyFS(stale, os.DirFS(operator)))
	f.do("certs", "issue", "--authority", f.Dir()+"/authority", "--out", f.Dir(), "--role", "operator", "operator")
	f.do("raise-version")
	refused(t, labtest.Run(t, f.Command("gw1", current(t), "status", "--store", stores[0].String(), "--certs", stale)), "certificate")
	f.do("drain", "gw1")
	clients.Check()
}
