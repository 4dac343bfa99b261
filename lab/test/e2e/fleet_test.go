package e2e

import (
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/ops/admin"
	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/labtest"
	"github.com/tidewater/relay/server/lab/test/faults/rig"
)

type fleet struct {
	*labtest.Fleet
	t *testing.T
}

func start(t *testing.T, gateways int, openPorts ...int) fleet {
	t.Parallel()
	return fleet{labtest.Start(t, lab.Options{Gateways: gateways, Fronts: 2, Workers: 2, OpenPorts: openPorts, Grace: rig.ShortGrace}), t}
}

// startOnOne starts two gateways, of which gw1 has every bucket.
func startOnOne(t *testing.T, openPorts ...int) fleet {
	f := start(t, 2, openPorts...)
	f.MustRelay("drain", "gw2")
	f.MustRelay("undrain", "gw2")
	return f
}

func (f fleet) status() (status admin.Status) {
	f.RelayJSON(&status, "status")
	return status
}

func (f fleet) store() *store.Store {
	addrs, certs := f.Access()
	s := must(store.Connect([]string{addrs[0].String()}, must(pki.Load(certs)), f.Dial))
	f.t.Cleanup(func() { s.Close() })
	return s
}

// gateway counts only the connections that workers have reported, since that is what tests wait for.
func (f fleet) gateway(name string) admin.GatewayStatus {
	status := f.status()
	g := status.Gateways[slices.IndexFunc(status.Gateways, func(g admin.GatewayStatus) bool { return g.Name == name })]
	g.Connections -= g.Unattended
	return g
}

func (f fleet) operate(args ...string) (p admin.Progress) {
	f.t.Helper()
	f.RelayJSON(&p, args...)
	return p
}

func (f fleet) powerOff(gateway string) { f.MustRelay("lab", "fault", "kill", gateway) }

// fails runs a command that must exit with code, and say each of phrases.
func (f fleet) fails(code int, args []string, phrases ...string) {
	f.t.Helper()
	expectFailure(f.t, f.Relay(args...), code, phrases...)
}

func expectFailure(t *testing.T, r labtest.Result, code int, phrases ...string) {
	t.Helper()
	if r.Code != code {
		t.Errorf("exit status %d, want %d; it said: %s", r.Code, code, r.Stderr)
	}
	for _, phrase := range phrases {
		if !strings.Contains(r.Stderr, phrase) {
			t.Errorf("it did not say %q, but: %s", phrase, r.Stderr)
		}
	}
}

// signalEcho signals a node's echo workers.
func (f fleet) signalEcho(node string, sig syscall.Signal) {
	f.t.Helper()
	for _, p := range f.MustStatus().Node(node).Processes {
		if p.Role == "echo" {
			check(f.t, syscall.Kill(p.PID, sig))
		}
	}
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("it never happened that %s", what)
		}
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func words(s string) []string { return strings.Fields(s) }
