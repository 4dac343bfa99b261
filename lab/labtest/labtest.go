// Package labtest gives a test a lab of its own, built from the current source.
package labtest

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater/relay/server/internal/ops/admin"
	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/fleet"
)

// A Fleet is a running lab that ends with its test.
type Fleet struct {
	*lab.Lab
	t testing.TB
}

// Start brings up a lab, once the host has room for another. If the test
// fails, the ends of the lab's logs are added to its output.
func Start(t testing.TB, o lab.Options) *Fleet {
	t.Helper()
	if o.BinDir == "" {
		o.BinDir = BinDir(t)
	}
	o.Name = Reserve(t)
	l, err := lab.Up(t.Context(), o)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if t.Failed() {
			t.Log("the lab's logs:", l.Logs(40))
		}
	})
	return &Fleet{Lab: l, t: t}
}

// Reserve waits until the host has room for another lab, and returns a name
// for it. A lab of that name is taken down when the test ends.
func Reserve(t testing.TB) string {
	t.Helper()
	takeCores(t, Cores)
	name := "test-" + strings.ToLower(rand.Text()[:10])
	own(t, name)
	watchOver(t, name)
	t.Cleanup(func() {
		keepLogs(t, name)
		if err := down(name); err != nil {
			t.Errorf("take down lab %s: %v", name, err)
		}
	})
	reportLateness(t)
	return name
}

// ReserveBusy is like Reserve, for a lab that needs more cores. Its test must be named in lab/suite/plan.go.
func ReserveBusy(t testing.TB) string {
	t.Helper()
	takeCores(t, BusyCores)
	return Reserve(t)
}

// A Result is how a command ended.
type Result struct {
	Stdout, Stderr string
	Code           int
}

// Run runs cmd to its end. Only a failure to start it fails the test.
func Run(t testing.TB, cmd *exec.Cmd) Result {
	t.Helper()
	var stdout, stderr bytes.Buffer
	cmd.Stdout, cmd.Stderr = &stdout, &stderr
	if err := cmd.Run(); err != nil && !errors.As(err, new(*exec.ExitError)) {
		t.Errorf("%v: %v", cmd, err)
	}
	return Result{Stdout: stdout.String(), Stderr: stderr.String(), Code: cmd.ProcessState.ExitCode()}
}

// RelayCommand prepares to run the relay command on this lab.
func (f *Fleet) RelayCommand(args ...string) *exec.Cmd {
	return fleet.Fleet{Relay: filepath.Join(f.Options().BinDir, "relay"), Name: f.Options().Name}.Command(f.t.Context(), args...)
}

// Relay runs the relay command on this lab.
func (f *Fleet) Relay(args ...string) Result {
	f.t.Helper()
	return Run(f.t, f.RelayCommand(args...))
}

// MustRelay is like Relay, but stops the test unless the command succeeds. It returns stdout.
func (f *Fleet) MustRelay(args ...string) string {
	f.t.Helper()
	r := f.Relay(args...)
	if r.Code != 0 {
		f.t.Fatalf("relay %s: exit status %d\n%s%s", strings.Join(args, " "), r.Code, r.Stdout, r.Stderr)
	}
	return r.Stdout
}

// RelayJSON runs a command with --json, which must succeed, and decodes its output into v.
func (f *Fleet) RelayJSON(v any, args ...string) {
	f.t.Helper()
	out := f.MustRelay(append(args[:len(args):len(args)], "--json")...)
	if err := json.Unmarshal([]byte(out), v); err != nil {
		f.t.Fatalf("relay %s: %v\n%s", strings.Join(args, " "), err, out)
	}
}

// MustStatus is like Status, but stops the test on an error.
func (f *Fleet) MustStatus() lab.Status {
	f.t.Helper()
	status, err := f.Status(context.Background())
	if err != nil {
		f.t.Fatal(err)
	}
	return status
}

// Gateway returns what "relay status" says of a gateway.
func (f *Fleet) Gateway(name string) admin.GatewayStatus {
	f.t.Helper()
	var status admin.Status
	f.RelayJSON(&status, "status")
	return status.Gateways[slices.IndexFunc(status.Gateways, func(g admin.GatewayStatus) bool { return g.Name == name })]
}
