package upgrade

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/labtest"
)

// The commit that was last released, and a name for the checkout's own build.
const (
	lastRelease = "6ddb613d"
	thisBuild   = "current"
)

var (
	daemons = []string{"relay", "relay-store"}
	workers = []string{"echo", "tidewater", "relay-proxy", "relay-edge"}
)

// launcher stands for each program. It runs the build that was last installed.
const launcher = `#!/bin/sh
exec "$0.installed" "$@"
`

// A mixedFleet is a lab that starts each program from the build that was last installed. Its operator has this build.
type mixedFleet struct {
	*labtest.Fleet
	t      *testing.T
	dir    string
	source string // of the release
}

// startReleased starts a fleet of the programs that a commit builds.
func startReleased(t *testing.T, commit string, options lab.Options) mixedFleet {
	if out, err := exec.Command("git", "-C", labtest.Root(), "cat-file", "-e", commit+"^{commit}").CombinedOutput(); err != nil {
		t.Skipf("this checkout's history lacks the release %s: %v: %s", commit, err, out)
	}
	source := t.TempDir()
	f := mixedFleet{t: t, dir: t.TempDir(), source: source}
	run(t, labtest.Root(), "git", "archive", "--output", source+"/source.tar", commit)
	run(t, source, "tar", "-xf", "source.tar")
	run(t, source, "go", "build", "-buildvcs=false", "-ldflags=-s", "-o", filepath.Join(f.dir, commit)+"/",
		"./server/cmd/...", "./proxy/cmd/...", "./examples/echo", "./examples/tidewater")
	check(t, os.Mkdir(filepath.Join(f.dir, thisBuild), 0o755))
	check(t, os.WriteFile(source+"/launcher", []byte(launcher), 0o644))
	for _, program := range append(daemons, workers...) {
		// Workers may be unable to reach the checkout. Another process writes these, or a fork could leave them busy.
		run(t, labtest.BinDir(t), "install", program, filepath.Join(f.dir, thisBuild))
		run(t, source, "install", "launcher", filepath.Join(f.dir, program))
		f.install(commit, program)
	}
	run(t, labtest.BinDir(t), "install", "relay-lab", f.dir)
	options.BinDir = f.dir
	f.Fleet = labtest.Start(t, options)
	return f
}

// install restarts nothing.
func (f mixedFleet) install(build string, programs ...string) {
	for _, program := range programs {
		run(f.t, f.dir, "ln", "-sf", filepath.Join(build, program), program+".installed")
	}
}

func (f mixedFleet) try(args ...string) labtest.Result {
	cmd := f.RelayCommand(args...)
	cmd.Path = current(f.t)
	return labtest.Run(f.t, cmd)
}

func (f mixedFleet) do(args ...string) (stdout string) {
	f.t.Helper()
	r := f.try(args...)
	if r.Code != 0 {
		f.t.Fatalf("relay %v: exit status %d\n%s%s", args, r.Code, r.Stdout, r.Stderr)
	}
	return r.Stdout
}

func (f mixedFleet) fault(action string, nodes ...string) {
	f.t.Helper()
	for _, node := range nodes {
		check(f.t, f.Fault(f.t.Context(), action, node, ""))
	}
}

// roll reboots nodes in a roll.
func (f mixedFleet) roll(args ...string) {
	f.t.Helper()
	hook := fmt.Sprintf(`for action in kill restart; do '%s' lab fault $action "$RELAY_HOST"; done`, current(f.t))
	f.do(append([]string{"roll", "--reboots", "--exec", hook}, args...)...)
}

// rebootUnderUnits runs what the package's units do around a reboot.
func (f mixedFleet) rebootUnderUnits(node string) {
	f.t.Helper()
	stores, certs := f.Access()
	host := func(verb string) {
		unit := f.Command(node, "sh", "-c", `mkdir -p "$RELAY_STATE_DIR" && exec "$0" "$@"`, current(f.t), "host", verb, "--store", stores[0].String(), "--certs", certs)
		if r := labtest.Run(f.t, unit); r.Code != 0 {
			f.t.Fatalf("relay host %s on %s: %s", verb, node, r.Stderr)
		}
	}
	host("drain")
	check(f.t, f.reboot(node))
	host("undrain")
}

// states returns what "relay status" says of each gateway and front.
func (f mixedFleet) states() map[string]string {
	var status struct {
		Gateways, Fronts []struct{ Name, State string }
	}
	check(f.t, json.Unmarshal([]byte(f.do("status", "--json")), &status))
	states := map[string]string{}
	for _, node := range append(status.Gateways, status.Fronts...) {
		states[node.Name] = node.State
	}
	return states
}

// reboot returns the error of a daemon that does not come up.
func (f mixedFleet) reboot(node string) error {
	f.fault("kill", node)
	return f.Fault(f.t.Context(), "restart", node, "")
}
