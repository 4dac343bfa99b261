package chaos

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/machine"
)

func TestEveryProcessMustBeThereThoughItMayBeNew(t *testing.T) {
	running := func(roles ...string) (n lab.NodeStatus) {
		for _, role := range roles {
			n.Processes = append(n.Processes, machine.Process{Role: role})
		}
		return n
	}
	atFirst := running("agent", "echo", "echo")
	for _, now := range []lab.NodeStatus{running("echo", "echo", "echo"), running("agent", "echo")} {
		if lacksAProcess(atFirst, now) == nil {
			t.Errorf("%v passed", now.Processes)
		}
	}
	if err := lacksAProcess(atFirst, running("echo", "agent", "echo")); err != nil {
		t.Error(err)
	}
}

func TestACrashIsFoundInALog(t *testing.T) {
	for line, want := range map[string]int{
		"panic: runtime error: index out of range": 1, "fatal error: concurrent map writes": 1, "SIGSEGV: segmentation violation": 1,
		"level=ERROR msg=\"the store is down\"": 0,
	} {
		r := &run{lab: lab.Status{Dir: t.TempDir()}}
		dir := filepath.Join(r.lab.Dir, "nodes", "gw1", "log")
		if err := os.MkdirAll(dir, 0o700); err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(filepath.Join(dir, "agent.log"), []byte("started\n"+line+"\nstarted\n"), 0o600); err != nil {
			t.Fatal(err)
		}
		if err := r.checkLogs(); err != nil || len(r.violations) != want {
			t.Errorf("%s: found %v, %v", line, r.violations, err)
		}
	}
}
