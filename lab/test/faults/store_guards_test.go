package faults

import (
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/test/faults/rig"
)

func TestTheStoresAddressIsNoEgressAddress(t *testing.T) {
	r := rig.Start(t, small)
	stores, _ := r.Access()
	if out, err := r.RelayCommand("egress", stores[0].String()).CombinedOutput(); err == nil || !strings.Contains(string(out), "must be spare") {
		t.Errorf("%v: %s", err, out)
	}
}

func TestARemovalIsRefusedIfTheStoreCannotSpareItsHost(t *testing.T) {
	options := small
	options.Gateways, options.Stores = 3, lab.OnGateways
	r := rig.Start(t, options)
	r.MustRelay("drain", "gw1")
	r.MustRelay("drain", "gw3")
	r.Do("kill", "gw3")
	r.Signal("gw1", "agent", syscall.SIGKILL) // as when a host is retired
	stores, certs := r.Access()
	removal := r.Command("gw1", filepath.Join(r.Options().BinDir, "relay"), "host", "drain", "--stays-up", "--note", filepath.Join(t.TempDir(), "note"),
		"--store", stores[0].String(), "--store", stores[1].String(), "--store", stores[2].String(), "--certs", certs)
	if out, err := removal.CombinedOutput(); err == nil || !strings.Contains(string(out), "up for a majority") {
		t.Errorf("%v: %s", err, out)
	}
}
