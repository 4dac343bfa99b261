package upgrade

import (
	"testing"

	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/labtest"
)

func TestAnOldHostsBootSparesThisBuildsDrain(t *testing.T) {
	t.Parallel()
	f := startReleased(t, lastRelease, lab.Options{Gateways: 2, Fronts: 1, Workers: 1, EchoOnly: true})
	stores, certs := f.Access()
	note := t.TempDir() + "/note"
	host := func(verb string) {
		unit := f.Command("gw1", f.dir+"/relay", "host", verb, "--name", "gw1", "--note", note, "--store", stores[0].String(), "--certs", certs)
		if r := labtest.Run(t, unit); r.Code != 0 {
			t.Fatalf("relay host %s: %s", verb, r.Stderr)
		}
	}
	host("drain")
	f.do("drain", "gw1")
	if host("undrain"); f.states()["gw1"] != "drained" {
		t.Error("the boot undid an operator's drain")
	}
	f.do("undrain", "gw1")
	host("drain")
	if host("undrain"); f.states()["gw1"] != "serving" {
		t.Error("that order outlived the next shutdown")
	}
}
