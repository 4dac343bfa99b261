package install

import (
	"bufio"
	"cmp"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidewater/relay/server/lab/labtest"
	"github.com/tidewater/relay/server/lab/test/crowd"
)

func TestAShutdownOutwaitsTheStoreAndFindsARenamedHost(t *testing.T) {
	f := start(t)
	echoes := crowd.Gather(t, f.Fleet, 100)
	f.do("lab fault pause store1")

	// With no --name, it has this machine's, of which the fleet has never heard.
	stores, certs := f.Access()
	drain := f.Command("gw1", f.Options().BinDir+"/real", "host", "drain", "--note", filepath.Join(t.TempDir(), "note"), "--store", stores[0].String(), "--certs", certs)
	stderr, err := drain.StderrPipe()
	check(t, err)
	check(t, drain.Start())
	var said []string
	for lines := bufio.NewScanner(stderr); lines.Scan(); {
		if said = append(said, lines.Text()); strings.HasSuffix(lines.Text(), "trying again") {
			f.do("lab fault resume store1")
		}
	}
	if err := drain.Wait(); err != nil || !slices.ContainsFunc(said, func(line string) bool { return strings.Contains(line, "the store did not answer") }) {
		t.Fatalf("the drain: %v\n%s", err, strings.Join(said, "\n"))
	}
	f.do("lab fault kill gw1")
	echoes.Check()
}

// An agent may be slow to start, and counts no connections until its workers have linked to it again.
func TestAShutdownWaitsForClientsOfWhichTheAgentSaysNothing(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		faults []string
		lasts  time.Duration
	}{
		"no agent":           {[]string{"lab fault kill-agent gw1"}, 32 * time.Second},
		"no agent, no store": {[]string{"lab fault kill-agent gw1", "lab fault pause store1"}, 0},
		"a new agent":        {[]string{"lab fault pause gw1", "lab fault restart-agent gw1", "lab fault pause store1"}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			f := start(t)
			echoes := crowd.Gather(t, f.Fleet, 100)
			f.do(c.faults...)
			drain := f.host("drain", filepath.Join(t.TempDir(), "note"))
			stderr, err := drain.StderrPipe()
			check(t, err)
			check(t, drain.Start())
			var said []string
			var firstFailure time.Time
			mend := sync.OnceFunc(func() { f.do("lab fault resume store1", "lab fault resume gw1", "lab fault restart-agent gw1") })
			for lines := bufio.NewScanner(stderr); lines.Scan(); {
				if said = append(said, lines.Text()); !strings.HasSuffix(lines.Text(), "trying again") {
					continue
				}
				if firstFailure = cmp.Or(firstFailure, time.Now()); time.Since(firstFailure) >= c.lasts {
					mend()
				}
			}
			if err := drain.Wait(); err != nil {
				t.Fatalf("the drain: %v\n%s", err, strings.Join(said, "\n"))
			}
			f.do("lab fault kill gw1")
			echoes.Check()
		})
	}
}

func TestABootSparesADrainThatAnOperatorOrderedAfterTheShutdown(t *testing.T) {
	f := start(t)
	note := filepath.Join(t.TempDir(), "note")
	host := func(verb string) {
		if r := labtest.Run(t, f.host(verb, note)); r.Code != 0 {
			t.Fatalf("relay host %s: %s", verb, r.Stderr)
		}
	}
	host("drain")
	f.do("drain gw1")
	if host("undrain"); f.Gateway("gw1").State != "drained" {
		t.Errorf("an operator's drain was undone: it is %s", f.Gateway("gw1").State)
	}

	f.do("undrain gw1")
	host("drain")
	if host("undrain"); f.Gateway("gw1").State != "serving" {
		t.Errorf("an earlier order outlived the next shutdown: it is %s", f.Gateway("gw1").State)
	}
}

// Its agent has stopped, which leaves its clients connected.
func TestRemovingThePackageStopsNothingIfTheDrainFails(t *testing.T) {
	t.Parallel()
	script, err := os.ReadFile("../../../deploy/debian/prerm")
	check(t, err)
	for _, drains := range []string{"true", "false"} {
		const standIns = `systemctl() { echo "$@"; [ "$*" != "is-active --quiet relay-agent.service" ]; }; invoke() { echo "$@"; }; runuser() { $DRAINS; }; timeout() { shift; "$@"; }` + "\n"
		prerm := strings.NewReplacer("/run/systemd/system", "/", "deb-systemd-invoke", "invoke").Replace(string(script))
		out, err := exec.CommandContext(t.Context(), "env", "DRAINS="+drains, "sh", "-c", standIns+prerm, "prerm", "remove").Output()
		if want := drains == "true"; (err == nil) != want || strings.Contains(string(out), "stop relay-echo") != want {
			t.Errorf("with a drain that ends %s: %v: %s", drains, err, out)
		}
	}
}

func TestAShutdownDoesNotKeepToAnEarlierDrainsPace(t *testing.T) {
	f := start(t)
	echoes := crowd.Gather(t, f.Fleet, 100)
	f.do("drain gw1 --within 1h --detach")
	drain := f.host("drain", filepath.Join(t.TempDir(), "note"))
	check(t, drain.Start())
	// As systemd does, though sooner.
	defer time.AfterFunc(time.Minute, func() { _ = drain.Process.Kill() }).Stop()
	if err := drain.Wait(); err != nil {
		t.Fatalf("the shutdown's drain: %v", err)
	}
	f.do("lab fault kill gw1")
	echoes.Check()
}

func TestAShutdownDoesNotGiveUpHalfwayThroughARenewal(t *testing.T) {
	f := start(t)
	echoes := crowd.Gather(t, f.Fleet, 100)
	certs, config := f.Dir()+"/nodes/gw1/certs", filepath.Join(t.TempDir(), "relay.yaml")
	run(t, "cp", f.Dir()+"/nodes/gw2/certs/cert.pem", certs) // which is not that of its key
	check(t, os.WriteFile(config, []byte("stoer: [\nname: gw2\n"), 0o644))
	if r := labtest.Run(t, f.Command("gw1", f.Options().BinDir+"/real", "host", "drain", "--config", config, "--certs", certs)); r.Code != 0 {
		t.Fatalf("the drain: %s", r.Stderr)
	}
	f.do("lab fault kill gw1")
	echoes.Check()
}

// The package's removal asks for this drain too.
func TestAShutdownNeedsNoAgentOnAGatewayThatIsDrained(t *testing.T) {
	f := start(t)
	f.do("drain gw1", "lab fault kill-agent gw1")
	if r := labtest.Run(t, f.host("drain", filepath.Join(t.TempDir(), "note"))); r.Code != 0 {
		t.Errorf("the drain: %s", r.Stderr)
	}
}

// So it is on a host that announces its own address to the routers.
func TestAShutdownFindsAHostWhoseAddressIsOnItsLoopbackLink(t *testing.T) {
	f := start(t)
	echoes := crowd.Gather(t, f.Fleet, 100)
	move := f.Command("gw1", "sh", "-ec", `a=198.18.10.1
		ip address add 198.18.10.201 dev eth0; ip address add $a dev lo; ip address del $a/32 dev eth0
		ip -4 route | while read -r route; do ip route replace $route src $a; done`)
	if r := labtest.Run(t, move); r.Code != 0 {
		t.Fatal(r.Stderr)
	}
	if r := labtest.Run(t, f.host("drain", filepath.Join(t.TempDir(), "note"))); r.Code != 0 {
		t.Fatalf("the drain: %s", r.Stderr)
	}
	f.do("lab fault kill gw1")
	echoes.Check()
}

func TestAShutdownWithAMistakeInTheFileWaitsForAPausedAgent(t *testing.T) {
	f := start(t)
	echoes := crowd.Gather(t, f.Fleet, 100)
	config := filepath.Join(t.TempDir(), "relay.yaml")
	check(t, os.WriteFile(config, []byte("stoer: a\n"), 0o644))
	f.do("lab fault pause gw1")
	f.shutDownAndThen(t, "lab fault resume gw1", "--config", config)
	f.do("lab fault kill gw1")
	echoes.Check()
}

func TestAShutdownDrainsThoughItsAgentIsDeadAndItsFilesAreBad(t *testing.T) {
	f := start(t)
	echoes := crowd.Gather(t, f.Fleet, 100)
	f.do("lab fault kill-agent gw1")
	certs, config := f.Dir()+"/nodes/gw1/certs", filepath.Join(t.TempDir(), "relay.yaml")
	run(t, "cp", f.Dir()+"/nodes/gw2/certs/cert.pem", certs) // which is not that of its key
	check(t, os.WriteFile(config, []byte("stoer: [\n"), 0o644))
	f.shutDownAndThen(t, "lab fault restart-agent gw1", "--config", config, "--certs", certs) // as relay-revive does
	f.do("lab fault kill gw1")
	echoes.Check()
}

// shutDownAndThen runs gw1's shutdown drain, and a command once that has said anything.
func (f fleet) shutDownAndThen(t *testing.T, command string, flags ...string) {
	drain := f.Command("gw1", append([]string{f.Options().BinDir + "/real", "host", "drain"}, flags...)...)
	stderr, err := drain.StderrPipe()
	check(t, err)
	check(t, drain.Start())
	var said []string
	for lines := bufio.NewScanner(stderr); lines.Scan(); {
		if said = append(said, lines.Text()); len(said) == 1 {
			f.do(command)
		}
	}
	if err := drain.Wait(); err != nil {
		t.Fatalf("the drain: %v\n%s", err, strings.Join(said, "\n"))
	}
}
