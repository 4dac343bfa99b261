package lab_test

import (
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/labtest"
)

// traces lists what exists of a lab, by other means than the lab's own.
func traces(name string) []string {
	found := append(must(filepath.Glob("/run/netns/"+name+"-*")), must(filepath.Glob("/run/relay/lab/"+name))...)
	for _, path := range must(filepath.Glob("/proc/[0-9]*/fd/1")) {
		if stdout, _ := os.Readlink(path); strings.Contains(stdout, "/"+name+"/") {
			found = append(found, path+" -> "+stdout)
		}
	}
	_ = filepath.WalkDir("/sys/fs/cgroup", func(path string, d fs.DirEntry, _ error) error {
		if d != nil && strings.HasPrefix(d.Name(), name+"-") {
			found = append(found, path)
		}
		return nil
	})
	if strings.Contains(string(must(os.ReadFile("/proc/mounts"))), name) {
		found = append(found, "a mount")
	}
	return found
}

func expectNoTrace(t *testing.T, name string) {
	t.Helper()
	if left := traces(name); len(left) > 0 {
		t.Errorf("lab %s left behind:\n%s", name, strings.Join(left, "\n"))
	}
}

func relay(t *testing.T, args ...string) *exec.Cmd {
	return exec.Command(filepath.Join(labtest.BinDir(t), "relay"), args...)
}

// brokenBinDir returns the lab's programs, with a script in place of echo.
func brokenBinDir(t *testing.T, script string) string {
	dir := t.TempDir()
	check(t, os.Chmod(dir, 0o755))
	check(t, os.WriteFile(filepath.Join(dir, "echo"), []byte("#!/bin/sh\n"+script+"\n"), 0o755))
	// Copies, since relay looks beside its real self.
	bin := labtest.BinDir(t)
	out, err := exec.Command("cp", "-t", dir, bin+"/relay", bin+"/relay-lab", bin+"/relay-store", bin+"/tidewater").CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return dir
}

func TestFailedUpExplainsAndCleansUp(t *testing.T) {
	t.Parallel()
	o := small
	o.BinDir, o.Name = brokenBinDir(t, "echo out of cheese; exit 3"), labtest.Reserve(t)
	_, err := lab.Up(t.Context(), o)
	for _, want := range []string{"echo on " + o.Name + "-gw1", "exit status 3", "out of cheese"} {
		if !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("the error lacks %q: %v", want, err)
		}
	}
	expectNoTrace(t, o.Name)
}

func TestUpThatIsCutShort(t *testing.T) {
	t.Parallel()
	binDir := brokenBinDir(t, "exec sleep 600") // so that up cannot finish first
	for _, c := range []struct {
		signal syscall.Signal
		once   string // this file exists
	}{
		{syscall.SIGINT, "gw1/log/echo.log"},
		{syscall.SIGKILL, "router/run/netns.inode"},
		{syscall.SIGKILL, "gw1/log/echo.log"},
	} {
		t.Run(fmt.Sprint(c.signal, " at ", filepath.Base(c.once)), func(t *testing.T) {
			t.Parallel()
			name := labtest.Reserve(t)
			up := exec.Command(filepath.Join(binDir, "relay"), "lab", "up", "--name", name, "--gateways=1", "--fronts=1", "--workers=1")
			check(t, up.Start())
			defer func() { _ = up.Process.Kill() }()
			eventually(t, c.once+" exists", func() bool {
				_, err := os.Stat(filepath.Join("/run/relay/lab", name, "nodes", c.once))
				return err == nil
			})
			check(t, up.Process.Signal(c.signal))
			if up.Wait() == nil {
				t.Error("up reported success")
			}
			if c.signal == syscall.SIGKILL {
				if len(traces(name)) == 0 {
					t.Fatal("the crash left nothing for down to do")
				}
				check(t, relay(t, "lab", "down", "--name", name).Run())
			}
			expectNoTrace(t, name)
		})
	}
}

func TestLabsSideBySide(t *testing.T) {
	t.Parallel()
	doomed, survivor := labtest.Start(t, small), labtest.Start(t, small)
	vip := survivor.MustStatus().VIP4
	ask(t, dial(t, doomed, "client1", vip, 7001), "LOGIN ann")
	if a, b := doomed.MustStatus().Logins, survivor.MustStatus().Logins; a != 1 || b != 0 {
		t.Errorf("the labs count %d and %d logins, want 1 and 0", a, b)
	}
	if r := survivor.Relay("lab", "up"); r.Code != 1 || !strings.Contains(r.Stderr, "already up") {
		t.Errorf("a second up with the same name: %+v", r)
	}

	conn := dial(t, survivor, "client1", vip, 7000)
	guestRuns := startIn(t, doomed.Command("client1", "sleep", "600"))
	visitorRuns := startIn(t, exec.Command("ip", "netns", "exec", doomed.MustStatus().Node("client1").Netns, "sleep", "600"))
	doomed.MustRelay("lab", "down")
	expectNoTrace(t, doomed.Options().Name)
	if guestRuns() || !visitorRuns() {
		t.Errorf("alive after down: the lab's guest %v, a stranger %v", guestRuns(), visitorRuns())
	}
	mustEcho(t, conn)

	doomed.MustRelay("lab", "down")
	if r := doomed.Relay("lab", "status"); r.Code != 1 || !strings.Contains(r.Stderr, "not up") {
		t.Errorf("status after down: %+v", r)
	}
}

// A command that is run on a node has a /sys of its own, with no cgroups in it.
func TestAGatewaysCgroupIsKeptAndRemovedFromInside(t *testing.T) {
	t.Parallel()
	f := labtest.Start(t, small)
	inside := func(fault string) {
		if r := labtest.Run(t, f.Command("client1", f.RelayCommand().Path, "lab", "fault", fault, "gw1")); r.Code != 0 {
			t.Fatalf("%s: %+v", fault, r)
		}
	}
	inside("kill-agent")
	inside("restart-agent")
	cgroups := map[string]bool{}
	for _, p := range f.MustStatus().Node("gw1").Processes {
		cgroups[string(must(os.ReadFile(fmt.Sprintf("/proc/%d/cgroup", p.PID))))] = true
	}
	if len(cgroups) != 1 {
		t.Errorf("its processes are in %v", cgroups)
	}
	inside("kill")
	f.MustRelay("lab", "down")
	expectNoTrace(t, f.Options().Name)
}

// startIn watches cmd, once it has become sleep.
func startIn(t *testing.T, cmd *exec.Cmd) (isAlive func() bool) {
	check(t, cmd.Start())
	go func() { _ = cmd.Wait() }()
	t.Cleanup(func() { _ = cmd.Process.Kill() })
	eventually(t, "sleep runs", func() bool {
		name, _ := os.ReadFile(fmt.Sprintf("/proc/%d/comm", cmd.Process.Pid))
		return string(name) == "sleep\n"
	})
	return watch(t, cmd.Process.Pid)
}

func TestBadUsage(t *testing.T) {
	t.Parallel()
	for _, line := range []string{
		"", "sideways", "up now", "up --gateways 0", "up --fronts 9999", "up --buckets 1000", "up --steering-skew -1s",
		"up --name ../x", "down --name ../x", "status --name a/b", "exec gw1",
		"fault kill", "fault melt gw1", "fault kill gw1 gw2", "fault pause gw1 --wipe",
		"up --grace -1s", "fault freeze gw1 gw2", "fault filter gw1 sctp", "fault clock-ahead gw1",
		"wan", "wan client1 --loss lots", "wan client1 --loss 101%", "wan client1 --rtt -1s", "wan client1 --mtu 9", "wan client1 --rate 5",
	} {
		cmd := relay(t, append([]string{"lab"}, strings.Fields(line)...)...)
		cmd.Env = []string{lab.NameVariable + "=bad-usage"}
		if r := labtest.Run(t, cmd); r.Code != 2 || r.Stdout != "" || r.Stderr == "" {
			t.Errorf("relay lab %s: %+v, want exit status 2 and only an error", line, r)
		}
	}
}
