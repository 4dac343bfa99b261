package upgrade

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/tidewater/relay/server/internal/core/version"
	"github.com/tidewater/relay/server/internal/ops/admin"
	"github.com/tidewater/relay/server/lab/labtest"
)

func TestAFleetsVersionsRiseOnlyOnceEveryDaemonSpeaksThem(t *testing.T) {
	t.Parallel()
	next, afterNext := build(t, "next", nextRelease), build(t, "after-next", releaseAfterNext)
	f := start(t)
	before := version.Newest()
	after := version.Fleet{Wire: before.Wire + 1, Records: before.Records + 1}
	raised := fmt.Sprint("the fleet has version ", after.Wire)
	nodes := []string{"gw1", "gw2", "gw3", "front1", "front2"}

	f.install(next)
	f.restartDaemons("gw1", "gw2", "front1")
	r := f.Relay("raise-version")
	if refused(t, r, "the agent of gw3 runs relay", "the front front2 runs relay"); strings.Contains(r.Stderr, "gw1") {
		t.Errorf("it names a daemon that is upgraded: %s", r.Stderr)
	}
	f.restartDaemons("gw3")
	f.MustRelay("lab", "fault", "kill-agent", "front2")
	refused(t, f.Relay("raise-version"), "the front front2 does not answer")
	f.restartDaemons("front2")
	refused(t, f.Relay("raise-version"), "the store's member at 198.18.2.1 runs an older build")
	f.restartDaemons("store1")
	f.wantRaise(before, after, "--dry-run")
	refused(t, f.takeOver(afterNext, "gw1"), "go back to a build that speaks both")

	f.wantRaise(before, after)
	for _, node := range nodes {
		refused(t, f.takeOver(current(t), node), raised, "upgrade Relay here")
	}
	f.wantRaise(after, after)

	f.MustRelay("lab", "fault", "kill", "store1")
	f.install(current(t))
	for _, node := range []string{"gw1", "front1"} {
		refused(t, f.Relay("lab", "fault", "restart-agent", node), raised)
	}
	f.install(afterNext)
	f.restartDaemons(nodes...)
	f.MustRelay("lab", "fault", "restart", "store1", "--wipe")
	f.wantRaise(after, after, "--dry-run")
	f.MustRelay("drain", "gw1")
	f.checkClients()
}

func (f fleet) restartDaemons(nodes ...string) {
	f.t.Helper()
	for _, node := range nodes {
		f.MustRelay("lab", "fault", "restart-agent", node)
	}
}

// takeOver asks a build whether it could replace a node's daemon.
func (f fleet) takeOver(relay, node string) labtest.Result {
	return labtest.Run(f.t, exec.Command(relay, "version", "--can-replace", f.pinDir(node)))
}

func (f fleet) wantRaise(from, to version.Fleet, flags ...string) {
	f.t.Helper()
	var got admin.Raise
	if f.RelayJSON(&got, append([]string{"raise-version"}, flags...)...); got != (admin.Raise{From: from, To: to}) {
		f.t.Fatalf("got %+v, want from %v to %v", got, from, to)
	}
}
