package install

import (
	"os"
	"slices"
	"strings"
	"testing"
)

// withTools runs command where each of tools is that script, and returns what they have written to the file "asked".
func withTools(t *testing.T, tools map[string]string, command ...string) string {
	dir := t.TempDir()
	check(t, os.WriteFile(dir+"/asked", nil, 0o644))
	for name, script := range tools {
		check(t, os.WriteFile(dir+"/script", []byte("#!/bin/sh\ncd "+dir+"\n"+script), 0o644))
		run(t, "install", dir+"/script", dir+"/"+name) // a child of this process could still have the first open for writing
	}
	run(t, append([]string{"timeout", "2m", "env", "PATH=" + dir + ":" + os.Getenv("PATH")}, command...)...)
	return run(t, "cat", dir+"/asked")
}

func TestAWorkerThatNeverStopsDoesNotHoldAShutdown(t *testing.T) {
	for _, name := range []string{"relay-echo@", "relay-edge@"} {
		if !slices.Contains(readUnit(t, name)["Wants"], "relay-cutoff.service") {
			t.Fatalf("nothing limits the stop of %s", name)
		}
	}
	unit := readUnit(t, "relay-cutoff")
	if !slices.Equal(unit["Before"], []string{"relay-drain.service"}) || unit["After"] != nil {
		t.Error("it would not stop after the drain, side by side with the workers")
	}
	const systemctl = `case $1 in
is-system-running) echo $STATE ;;
list-units) grep -q KILL asked || echo relay-edge@1.service ;;
kill) echo "$2" >>asked ;;
esac`
	for state, want := range map[string]string{"running": "", "stopping": strings.Repeat(".", 90) + "--signal=INT\n.....--signal=KILL\n"} {
		command := append([]string{"STATE=" + state, "../../../deploy/systemd/cutoff"}, unit["ExecStop"][1:]...)
		if asked := withTools(t, map[string]string{"systemctl": systemctl, "sleep": "printf . >>asked"}, command...); asked != want {
			t.Errorf("while the host was %s, it did this:\n%s", state, asked)
		}
	}
}

func TestRemovingThePackageIsRefusedIfAWorkerNeverStops(t *testing.T) {
	script, err := os.ReadFile("../../../deploy/debian/prerm")
	check(t, err)
	tools := map[string]string{"systemctl": `echo "$@" >>asked`, "runuser": "", "deb-systemd-invoke": "", "timeout": "exit 124"}
	prerm := strings.ReplaceAll(string(script), "/run/systemd/system", "/")
	if asked := withTools(t, tools, "sh", "-c", `! sh -c "$0" prerm remove`, prerm); strings.Contains(asked, "relay-agent") {
		t.Errorf("it went on:\n%s", asked)
	}
}
