package admin_test

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/ops/admin"
	"github.com/tidewater/relay/server/internal/testkit/agenttest"
)

func ignore(admin.Progress) {}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// expectError checks what an operator would read.
func expectError(t *testing.T, err error, phrases ...string) {
	t.Helper()
	for _, phrase := range phrases {
		if err == nil || !strings.Contains(err.Error(), phrase) {
			t.Errorf("got the error %v, want one that says %q", err, phrase)
		}
	}
}

// start returns three gateways, of which gw1 has 200 connections.
func start(t *testing.T) (*agenttest.Fleet, *admin.Client) {
	t.Parallel()
	f := agenttest.Start(t, 3)
	f.Gateways[0].Connect(200)
	return f, f.Admin()
}

func states(t *testing.T, c *admin.Client) string {
	t.Helper()
	o, err := c.Overview(t.Context())
	check(t, err)
	var all []string
	for _, g := range o.Gateways {
		all = append(all, fmt.Sprintf("%s %s %d", g.Name, g.State, g.Connections))
	}
	return strings.Join(all, ", ")
}

func TestStatusFollowsADrainAndAnAgentThatStops(t *testing.T) {
	f, c := start(t)
	check(t, c.DrainWith(t.Context(), "gw1", admin.DrainOptions{To: []string{"gw3"}}, ignore))
	f.Gateways[1].StopAgent()
	if got, want := states(t, c), "gw1 drained 0, gw2 down 0, gw3 serving 200"; got != want {
		t.Errorf("the status is %q, want %q", got, want)
	}
}

func TestADrainIsSafeToRepeatAndOnlyAnUndrainUndoesIt(t *testing.T) {
	_, c := start(t)
	for _, want := range []int{200, 0} {
		var last admin.Progress
		check(t, c.Drain(t.Context(), "gw1", 0, func(p admin.Progress) { last = p }))
		if last.Moved != want || last.Phase != admin.Done {
			t.Errorf("the drain ended with %+v, want %d moved", last, want)
		}
	}
	_, err := c.Cancel(t.Context(), "gw1")
	expectError(t, err, "its drain has finished", "relay undrain")
	check(t, c.Undrain(t.Context(), "gw1"))
	if got := states(t, c); !strings.HasPrefix(got, "gw1 serving 0,") {
		t.Errorf("the status is %q", got)
	}
}

func TestADrainOutlivesItsCallerAndIsFoundAgain(t *testing.T) {
	_, c := start(t)
	var first, again admin.Progress
	check(t, c.StartDrain(t.Context(), "gw1", admin.DrainOptions{Within: time.Hour}, func(p admin.Progress) { first = p }))
	check(t, c.StartDrain(t.Context(), "gw1", admin.DrainOptions{}, func(p admin.Progress) { again = p }))
	if first.ID == "" || again.ID != first.ID {
		t.Errorf("drain %q was followed by drain %q", first.ID, again.ID)
	}
	expectError(t, c.Move(t.Context(), "gw1", "", 10, ignore), "it is being drained", "relay cancel")

	p, err := c.Cancel(t.Context(), "gw1")
	if check(t, err); p.Phase != admin.Cancelled || p.Remaining != 200 {
		t.Errorf("it was cancelled at %+v", p)
	}
	if got := states(t, c); !strings.HasPrefix(got, "gw1 serving 200,") {
		t.Errorf("the status is %q", got)
	}
}

func TestAtItsDeadlineADrainStopsReportsAndClosesNothing(t *testing.T) {
	f, c := start(t)
	before := f.Connections()
	f.Gateways[0].Worker().Follow(agenttest.Policy{Keeps: "a payment is under way"})
	var last admin.Progress
	err := c.Drain(t.Context(), "gw1", 5*time.Second, func(p admin.Progress) { last = p })
	expectError(t, err, "not done within 5s", "stragglers remain (a payment is under way)")
	if last.Remaining != 200 || last.Phase == admin.Done || !maps.Equal(f.Gateways[0].Connections(), before) {
		t.Errorf("it ended with %+v, and gw1 serves %d", last, len(f.Gateways[0].Connections()))
	}
}

func TestADryRunGivesEachBlockerARemedyAndMovesNothing(t *testing.T) {
	_, c := start(t)
	check(t, c.Drain(t.Context(), "gw2", 0, ignore))
	report, err := c.DryRun(t.Context(), "gw1", nil)
	if check(t, err); report.Connections != 200 || !slices.Equal(report.Targets, []string{"gw3"}) || len(report.Blockers) > 0 {
		t.Errorf("with a target: %+v", report)
	}
	report, err = c.DryRun(t.Context(), "gw1", []string{"gw2"})
	if check(t, err); len(report.Blockers) != 1 {
		t.Fatalf("with no target: %+v", report)
	}
	expectError(t, errors.New(report.Blockers[0].What+report.Blockers[0].Remedy), "gw2: it is drained", "relay undrain")
	if got := states(t, c); !strings.HasPrefix(got, "gw1 serving 200,") {
		t.Errorf("the status is %q", got)
	}
}

func TestAMoveTakesAboutItsCountAndWhereFindsEveryConnection(t *testing.T) {
	f, c := start(t)
	var last admin.Progress
	check(t, c.Move(t.Context(), "gw1", "gw2", 100, func(p admin.Progress) { last = p }))
	if last.Moved < 90 || last.Moved > 110 {
		t.Errorf("it moved %d", last.Moved)
	}
	f.Eventually(func() error {
		if n := len(f.Gateways[1].Connections()); n != last.Moved {
			return fmt.Errorf("gw2 serves %d of the %d that moved", n, last.Moved)
		}
		return nil
	})
	for _, g := range f.Gateways {
		for flow := range g.Connections() {
			found, err := c.Where(t.Context(), flow.Client, flow.Service)
			if check(t, err); len(found) != 1 || found[0].Owner != g.Name || !found[0].Exists {
				t.Fatalf("%v is on %s, and was found at %+v", flow, g.Name, found)
			}
		}
	}
}

func TestRebalanceEvensOutTheConnections(t *testing.T) {
	f, c := start(t)
	check(t, c.Rebalance(t.Context(), ignore))
	f.Eventually(func() error {
		for _, g := range f.Gateways {
			if n := len(g.Connections()); n < 45 || n > 90 {
				return fmt.Errorf("%s serves %d of 200", g.Name, n)
			}
		}
		return nil
	})
}

func TestMistakesAreAnsweredWithWhatToDo(t *testing.T) {
	f, c := start(t)
	expectError(t, c.Drain(t.Context(), "gw9", 0, ignore), `unknown gateway "gw9"`, "gw1, gw2, gw3")
	expectError(t, c.Move(t.Context(), "gw1", "gw9", 1, ignore), `unknown gateway "gw9"`)
	_, refusal := c.RemoveGateway(t.Context(), "gw1")
	expectError(t, refusal, "with 200 connections", "relay drain gw1")
	_, err := c.Cancel(t.Context(), "gw1")
	expectError(t, err, "no drain or move is running")
	f.Gateways[0].StopAgent()
	expectError(t, c.Drain(t.Context(), "gw1", 0, ignore), "cannot reach the agent of gw1 at 10.0.0.1", "relay agent")
}

func TestStatusNamesAGatewayWithoutWorkersUntilItIsDrained(t *testing.T) {
	f, c := start(t)
	f.Gateways[1].Worker().Unlink()
	f.Eventually(func() error {
		if g, err := c.Gateway(t.Context(), "gw2"); !strings.Contains(g.Trouble, "no worker") {
			return fmt.Errorf("its status is %+v: %w", g, err)
		}
		return nil
	})
	check(t, c.Drain(t.Context(), "gw2", 0, ignore))
	if g, err := c.Gateway(t.Context(), "gw2"); err != nil || g.Trouble != "" {
		t.Errorf("once drained, its status is %+v: %v", g, err)
	}
}
