package install

import (
	"bufio"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/tidewater/relay/server/lab/labtest"
	"github.com/tidewater/relay/server/lab/test/crowd"
)

// host is what gw1's units run.
func (f fleet) host(verb, note string) *exec.Cmd {
	stores, certs := f.Access()
	return f.Command("gw1", f.Options().BinDir+"/real", "host", verb, "--name", "gw1", "--note", note, "--store", stores[0].String(), "--certs", certs)
}

func TestABootUndoesOnlyTheShutdownsDrain(t *testing.T) {
	f := start(t)
	echoes := crowd.Gather(t, f.Fleet, 100)
	note := filepath.Join(t.TempDir(), "note")
	host := func(verb string) {
		if r := labtest.Run(t, f.host(verb, note)); r.Code != 0 {
			t.Fatalf("relay host %s: %s", verb, r.Stderr)
		}
	}
	reboot := func(want string) {
		host("drain")
		f.do("lab fault kill gw1", "lab fault restart gw1")
		host("undrain")
		if state := f.Gateway("gw1").State; state != want {
			t.Errorf("after a reboot it is %s, want %s", state, want)
		}
		echoes.Check()
	}
	reboot("serving")
	f.do("rebalance", "drain gw1")
	reboot("drained")
}

func TestAShutdownsDrainTriesAgain(t *testing.T) {
	f := start(t)
	echoes := crowd.Gather(t, f.Fleet, 100)
	f.signalEcho(syscall.SIGSTOP) // so the drain cannot finish before the agent dies

	drain := f.host("drain", filepath.Join(t.TempDir(), "note"))
	stderr, err := drain.StderrPipe()
	check(t, err)
	check(t, drain.Start())
	lines, said := bufio.NewScanner(stderr), ""
	await := func(phrase string) {
		for lines.Scan() {
			if said += lines.Text() + "\n"; strings.Contains(lines.Text(), phrase) {
				return
			}
		}
		t.Fatalf("the drain ended without saying %q: %v\n%s", phrase, drain.Wait(), said)
	}
	await("stragglers remain")
	f.do("lab fault kill-agent gw1")
	await("trying again")
	f.signalEcho(syscall.SIGCONT)
	f.do("lab fault restart-agent gw1")
	await("done:")
	check(t, drain.Wait())
	f.do("lab fault kill gw1")
	echoes.Check()
}

func (f fleet) signalEcho(sig syscall.Signal) {
	for _, p := range f.MustStatus().Node("gw1").Processes {
		if p.Role == "echo" {
			check(f.t, syscall.Kill(p.PID, sig))
		}
	}
}
