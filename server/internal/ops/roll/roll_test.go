package roll_test

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/ops/roll"
	"github.com/tidewater/relay/server/internal/ops/roll/hook"
	"github.com/tidewater/relay/server/internal/testkit/agenttest"
)

func TestMain(m *testing.M) {
	if len(os.Args) == 3 && os.Args[1] == hook.GuardCommand {
		os.Exit(hook.Guard(os.Args[2]))
	}
	os.Exit(m.Run())
}

// A rig is three gateways with connections, and a roll whose hook notes each
// gateway in a file and then runs a command.
type rig struct {
	*agenttest.Fleet
	roll.Config
	t     *testing.T
	dir   string
	conns map[steering.Flow]string

	mu    sync.Mutex
	lines []string
}

func start(t *testing.T, command string) *rig {
	t.Parallel()
	r := &rig{Fleet: agenttest.Start(t, 3), t: t, dir: t.TempDir()}
	for _, g := range r.Gateways {
		g.Connect(30)
	}
	r.conns = r.Connections()
	r.Config = roll.Config{
		Hook: "cd " + r.dir + "; echo $RELAY_GATEWAY >> hooks; " + command, Parallel: 1, Reserve: func(int) int { return 1 },
		HookTimeout: time.Minute, HealthTimeout: time.Minute, LockTimeout: time.Minute, Say: r.say,
	}
	return r
}

func (r *rig) run() (roll.Result, error) { return roll.Run(r.t.Context(), r.Admin(), r.Config) }

func (r *rig) say(line string) {
	r.t.Log(line)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.lines = append(r.lines, line)
}

func (r *rig) said() string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return strings.Join(r.lines, "\n")
}

func (r *rig) awaitWords(words string) {
	r.Eventually(func() error {
		if !strings.Contains(r.said(), words) {
			return fmt.Errorf("the roll has not said %q", words)
		}
		return nil
	})
}

// hooks returns the gateways whose hooks have begun, in order.
func (r *rig) hooks() []string {
	text, _ := os.ReadFile(filepath.Join(r.dir, "hooks"))
	return strings.Fields(string(text))
}

func (r *rig) awaitHook(n int) (g *agenttest.Gateway) {
	r.Eventually(func() error {
		if len(r.hooks()) <= n {
			return fmt.Errorf("only these hooks have begun: %q", r.hooks())
		}
		return nil
	})
	return r.Gateways[slices.IndexFunc(r.Gateways, func(g *agenttest.Gateway) bool { return g.Name == r.hooks()[n] })]
}

// waitForFile is a hook that lasts until the test calls touch with its gateway's name.
const waitForFile = `until [ -e $RELAY_GATEWAY ]; do sleep 0.01; done`

func (r *rig) touch(name string) { r.check(os.WriteFile(filepath.Join(r.dir, name), nil, 0o644)) }

func (r *rig) state(name string) string {
	g, err := r.Admin().Gateway(r.t.Context(), name)
	r.check(err)
	return g.State
}

func (r *rig) expectEveryConnection() {
	r.Eventually(func() error {
		if got := r.Connections(); !maps.Equal(got, r.conns) {
			return fmt.Errorf("the fleet serves %d connections; want the same %d as before", len(got), len(r.conns))
		}
		return nil
	})
}

func (r *rig) check(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

func TestEachHookFindsItsGatewayEmptyAndLockedOutAndMayRebootIt(t *testing.T) {
	r := start(t, waitForFile)
	r.Reboots = true
	done := make(chan error, 1)
	go func() { _, err := r.run(); done <- err }()
	for n := range 3 {
		g := r.awaitHook(n)
		if state := r.state(g.Name); state != "drained" || len(g.Connections()) > 0 {
			t.Errorf("the hook began while %s was %s, with %d connections", g.Name, state, len(g.Connections()))
		}
		if err := r.Admin().Undrain(t.Context(), g.Name); reason.Of(err) != reason.LockedOut {
			t.Errorf("an undrain during the hook ended with: %v", err)
		}
		g.Boot()
		r.touch(g.Name)
	}
	r.check(<-done)
	r.expectEveryConnection()
	for _, name := range []string{"gw1", "gw2", "gw3"} {
		if state := r.state(name); state != "serving" {
			t.Errorf("%s is left %s", name, state)
		}
	}
}

func TestAFailedHookStopsTheRollAndOnlyTheSameHookResumesIt(t *testing.T) {
	r := start(t, `[ $(wc -l < hooks) != 2 ]`)
	result, err := r.run()
	if err == nil || len(r.hooks()) != 2 {
		t.Fatalf("it ran the hooks of %q, and ended with: %v", r.hooks(), err)
	}
	if failed := r.hooks()[1]; !slices.Equal(result.Patched, r.hooks()[:1]) || result.Failed[failed] == "" || r.state(failed) != "drained" {
		t.Errorf("%s is %s, and the result is %+v", failed, r.state(failed), result)
	}

	other := r.Config
	other.Hook = "true"
	if _, err := roll.Run(t.Context(), r.Admin(), other); err == nil || !strings.Contains(err.Error(), "--resume") {
		t.Errorf("a roll with another hook ended with: %v", err)
	}

	result, err = r.run()
	if hooks := r.hooks(); err != nil || len(result.Patched) != 3 || len(hooks) != 4 || hooks[2] != hooks[1] {
		t.Errorf("resumed, it had run the hooks of %q, and ended with %+v: %v", hooks, result, err)
	}
	r.expectEveryConnection()
}

func TestAGatewayThatDidNotRebootIsNotUndrained(t *testing.T) {
	r := start(t, "true")
	r.Reboots, r.HealthTimeout = true, 500*time.Millisecond
	result, err := r.run()
	if name := r.hooks()[0]; err == nil || !strings.Contains(result.Failed[name], "has not rebooted") || r.state(name) != "drained" {
		t.Errorf("%s is %s, and the roll ended with %+v: %v", name, r.state(name), result, err)
	}
}

func TestARollKeepsItsReserve(t *testing.T) {
	r := start(t, "true")
	r.Reserve = func(gateways int) int { return gateways }
	if _, err := r.run(); err == nil || !strings.Contains(err.Error(), "--reserve") || len(r.hooks()) > 0 {
		t.Errorf("it ran the hooks of %q, and ended with: %v", r.hooks(), err)
	}
}

func TestAStoppedRollFinishesItsHookAndASecondRollIsRefusedMeanwhile(t *testing.T) {
	r := start(t, waitForFile)
	second, stop := r.Config, make(chan struct{})
	r.Stop = stop
	done := make(chan roll.Result, 1)
	go func() { result, _ := r.run(); done <- result }()
	g := r.awaitHook(0)
	close(stop)
	if _, err := roll.Run(t.Context(), r.Admin(), second); err == nil || !strings.Contains(err.Error(), "another roll is running") {
		t.Errorf("a second roll ended with: %v", err)
	}
	r.touch(g.Name)
	if result := <-done; !slices.Equal(result.Patched, []string{g.Name}) || len(r.hooks()) != 1 || r.state(g.Name) != "serving" {
		t.Errorf("it ran the hooks of %q, and ended with %+v", r.hooks(), result)
	}
}
