package scale

import (
	"encoding/json"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/tidewater/relay/server/lab/labtest"
	"github.com/tidewater/relay/server/lab/scale"
)

func run(t *testing.T, flags string) scale.Report {
	t.Helper()
	args := append([]string{"lab", "scale", "--json", "--name", labtest.ReserveBusy(t)}, strings.Fields(flags)...)
	cmd := exec.Command(filepath.Join(labtest.BinDir(t), "relay"), args...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM} // so that it removes its lab
	result := labtest.Run(t, cmd)
	var r scale.Report
	if err := json.Unmarshal([]byte(result.Stdout), &r); err != nil || !r.Passed || result.Code != 0 {
		t.Fatalf("exit status %d: %s%s", result.Code, result.Stdout, result.Stderr)
	}
	return r
}

func TestASmallFleetIsRolledAndMeasured(t *testing.T) {
	r := run(t, "--gateways 4 --fronts 3 --parallel 2 --per-gateway 50 --every 200ms --off 2s --rest 200ms")
	for name, figure := range map[string]float64{
		"echoes": float64(r.Echoes), "steering delay": float64(r.Steering.P99), "front memory": r.Rolling.PeakMB["front/relay"],
		"writes": r.Rolling.Store.Writes, "bytes written": r.Rolling.Store.BytesWritten,
		"requests": r.Rolling.Store.Requests, "bytes sent": r.Rolling.Store.BytesSent,
	} {
		if figure <= 0 {
			t.Errorf("the report has no %s: %+v", name, r)
		}
	}
}

// The notice is long, since speed is not judged. The power goes the moment that the drain returns.
func TestThreeOfNineAreEmptiedAtOnceThoughTheStoresLeaderAndAFrontDie(t *testing.T) {
	r := run(t, "--gateways 9 --fronts 3 --buckets 4096 --warned 3 --trials warn,faults --notice 2m --per-gateway 50 --every 1s --off 0s --rest 200ms")
	if len(r.Outcomes) != 2 {
		t.Fatalf("the trials were %+v", r.Outcomes)
	}
	for _, trial := range r.Outcomes {
		if trial.Emptied != 3 || trial.Drain.Remaining != 0 || trial.Drain.Moved == 0 {
			t.Errorf("%s emptied %d gateways: %+v", trial.Name, trial.Emptied, trial.Drain)
		}
	}
}

func TestStandInsJoinRollAndLoseASixth(t *testing.T) {
	args := append([]string{"lab", "stand-ins", "--name", labtest.ReserveBusy(t)}, strings.Fields("--gateways 24 --fronts 3 --rolled 4 --parallel 2 --for 1s")...)
	cmd := exec.Command(filepath.Join(labtest.BinDir(t), "relay"), args...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	if result := labtest.Run(t, cmd); result.Code != 0 || !strings.Contains(result.Stdout, "4 were lost") {
		t.Fatalf("exit status %d: %s%s", result.Code, result.Stdout, result.Stderr)
	}
}
