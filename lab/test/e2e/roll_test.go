package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/ops/roll"
	"github.com/tidewater/relay/server/lab/test/crowd"
)

// A workshop is a directory in which hooks and their test leave files for each other.
type workshop struct {
	fleet
	dir string
}

const (
	powerOff = `relay lab fault kill $RELAY_GATEWAY`
	powerOn  = `relay lab fault restart $RELAY_GATEWAY`
)

func newWorkshop(f fleet) workshop { return workshop{f, f.t.TempDir()} }

// roll returns the arguments for a roll whose hook runs there, and notes each call in the file "calls".
func (w workshop) roll(hook string, more ...string) []string {
	hook = fmt.Sprintf("set -e; cd %s; PATH=%s:$PATH; echo $RELAY_GATEWAY >> calls; %s", w.dir, w.Options().BinDir, hook)
	return append([]string{"roll", "--only", "gateways", "--healthy-for", "0s", "--exec", hook}, more...)
}

func (w workshop) read(file string) []string {
	text, _ := os.ReadFile(filepath.Join(w.dir, file))
	return words(string(text))
}

func (w workshop) touch(file string) {
	check(w.t, os.WriteFile(filepath.Join(w.dir, file), nil, 0o644))
}

func (w workshop) await(file string) string {
	eventually(w.t, "a hook wrote "+file, func() bool { return len(w.read(file)) > 0 })
	return w.read(file)[0]
}

func (w workshop) launch(args []string) *exec.Cmd {
	cmd := w.RelayCommand(args...)
	cmd.Stderr = w.t.Output()
	check(w.t, cmd.Start())
	w.t.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
	return cmd
}

func (f fleet) expectStates(want string) {
	f.t.Helper()
	var got []string
	for _, g := range f.status().Gateways {
		got = append(got, g.State)
	}
	if !slices.Equal(got, words(want)) {
		f.t.Fatalf("the gateways are %v, want %s", got, want)
	}
}

func TestARollRebootsEveryGatewayAndMovesEachConnectionAboutOnce(t *testing.T) {
	const conns = 600
	w := newWorkshop(start(t, 6))
	clients := crowd.Gather(t, w.Fleet, conns)
	// It returns at once and reboots later, as 'ssh reboot' does.
	hook := `echo $RELAY_GATEWAY_ADDR > $RELAY_GATEWAY; test $(relay status | grep -Ec '^gw.* drain') -le 2
		setsid sh -c 'sleep 1; ` + powerOff + `; ` + powerOn + `' >/dev/null 2>&1 &`
	var result roll.Result
	w.RelayJSON(&result, w.roll(hook, words("--parallel 3 --reserve 4 --reboots")...)...)
	clients.Check()
	w.expectStates("serving serving serving serving serving serving")

	// Two of the six have no patched target, so theirs move twice.
	if len(result.Patched) != 6 || len(w.read("calls")) != 6 || result.Moved < conns || result.Moved > conns*3/2 {
		t.Errorf("%+v, with hooks for %v", result, w.read("calls"))
	}
	for _, g := range w.status().Gateways {
		if addr := w.await(g.Name); addr != g.Addr.String() || g.Connections > conns*3/8 {
			t.Errorf("%s: its hook had the address %s, and it ends with %d connections", g.Name, addr, g.Connections)
		}
	}
}

func TestAFailedHookStopsTheRollWhereItCanResume(t *testing.T) {
	w := newWorkshop(start(t, 3))
	clients := crowd.Gather(t, w.Fleet, 150)
	args := w.roll(`test $(wc -l < calls) != 2 || { echo the disk is full; exit 7; }; ` + powerOff + `; ` + powerOn)
	r := w.Relay(append(args, "--json")...)
	expectFailure(t, r, 1, "the disk is full", "exit status 7", "run it again")
	var result roll.Result
	check(t, json.Unmarshal([]byte(r.Stdout), &result))
	calls := w.read("calls")
	if len(calls) != 2 || !slices.Equal(result.Patched, calls[:1]) || result.Failed[calls[1]] == "" || w.gateway(calls[1]).State != "drained" {
		t.Fatalf("%+v, with hooks for %v", result, calls)
	}

	w.MustRelay("undrain", calls[1]) // so the hook must not run again until it has been drained again
	w.MustRelay("rebalance")
	w.fails(1, w.roll("true"), "is unfinished", "--resume")
	w.fails(1, w.roll("sleep 600", "--resume", "--hook-timeout", "1s"), "took more than 1s")
	w.MustRelay(append(args, "--resume")...)
	if calls = w.read("calls"); len(calls) != 5 || calls[3] != calls[1] || slices.Contains(calls[:4], calls[4]) {
		t.Errorf("hooks ran for %v", calls)
	}
	w.expectStates("serving serving serving")

	w.fails(1, w.roll("true", "--reserve", "100%"), "breaking the reserve")
	w.MustRelay("roll", "--abandon")
	w.fails(1, w.roll(powerOff, "gw2", "--health-timeout", "1s"), "not healthy within 1s")
	w.MustRelay("roll", "--abandon")
	w.fails(1, w.roll("true", "--except", "gw1", "--reserve", "1"), "not patched: gw2;", "gw3: patched")
	clients.Check()
}

// births gives a hook the time at which a process began. A busy machine soon reuses its ID.
const births = `birth() { cut -d' ' -f22 /proc/$1/stat 2>/dev/null; }; `

func TestARollThatIsKilledOrPausedLeavesNoHookBehind(t *testing.T) {
	for name, signal := range map[string]syscall.Signal{"killed": syscall.SIGKILL, "paused": syscall.SIGSTOP} {
		t.Run(name, func(t *testing.T) {
			w := newWorkshop(start(t, 2))
			clients := crowd.Gather(t, w.Fleet, 100)
			// The first hook hangs, in a child that ignores SIGTERM, with its gateway off. Later ones fail if that lives.
			args := w.roll(births + `if test -e child; then test "$(birth $(cat child))" != "$(cat born)"; else
				relay undrain $RELAY_GATEWAY 2> undrain || true; ` + powerOff + `
				(trap '' TERM; exec sleep 600) & birth $! > born; echo $! > child; wait
			fi; ` + powerOff + ` || true; ` + powerOn)
			first := w.launch(args)
			child, _ := strconv.Atoi(w.await("child"))
			if said := strings.Join(w.read("undrain"), " "); !strings.Contains(said, "a roll may be running its hook") {
				t.Errorf("an undrain during the hook said %q", said)
			}
			w.fails(1, args, "another roll is running")
			check(t, syscall.Kill(child, 0))

			check(t, first.Process.Signal(signal))
			w.MustRelay(args...)
			if check(t, first.Process.Signal(syscall.SIGCONT)); first.Wait() == nil {
				t.Error("the roll that lost its lock succeeded")
			}
			if calls := w.read("calls"); len(calls) != 3 || calls[0] != calls[1] {
				t.Errorf("hooks ran for %v", calls)
			}
			w.expectStates("serving serving")
			clients.Check()
		})
	}
}

func TestAnInterruptedRollFinishesItsHooksThoughTheStoreIsWiped(t *testing.T) {
	w := newWorkshop(start(t, 3))
	clients := crowd.Gather(t, w.Fleet, 150)
	args := w.roll(`until test -e go; do sleep 0.1; done`, "--lock-timeout", "2m")
	first := w.launch(args)
	out := w.await("calls")

	w.MustRelay("lab", "fault", "kill", "store1")
	w.MustRelay("lab", "fault", "restart", "store1", "--wipe")
	s := w.store()
	eventually(t, "the roll had put its record back", func() bool {
		record, _ := s.Roll(t.Context())
		return len(record.Turns) == 1
	})
	w.fails(1, []string{"undrain", out}, "a roll may be running its hook")

	check(t, first.Process.Signal(os.Interrupt))
	w.fails(1, args, "another roll is running") // which also gives the signal time
	w.touch("go")
	if first.Wait() == nil || len(w.read("calls")) != 1 {
		t.Fatalf("after Ctrl-C: %v, with hooks for %v", first.ProcessState, w.read("calls"))
	}
	w.expectStates("serving serving serving")
	w.MustRelay(args...)
	if calls := w.read("calls"); !slices.Equal(slices.Sorted(slices.Values(calls)), words("gw1 gw2 gw3")) {
		t.Errorf("hooks ran for %v", calls)
	}
	clients.Check()
}

func TestARollEndsThoughItHadToAskAGatewayAgain(t *testing.T) {
	w := newWorkshop(start(t, 3))
	w.MustRelay("lab", "fault", "kill-agent", "gw3")
	cmd := w.launch(w.roll("sleep 3", "--reserve", "1", "gw1", "gw2")) // long enough to be asked
	defer time.AfterFunc(time.Minute, func() { _ = cmd.Process.Kill() }).Stop()
	check(t, cmd.Wait())
}
