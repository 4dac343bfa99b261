package e2e

import (
	"bufio"
	"encoding/json"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/tidewater/relay/server/internal/ops/admin"
	"github.com/tidewater/relay/server/lab/test/crowd"
)

func TestADetachedDrainKeepsToItsTargetsUntilItIsCancelled(t *testing.T) {
	f := start(t, 3)
	clients := crowd.Gather(t, f.Fleet, 300)
	eventually(t, "the agents had heard of every client", func() bool {
		g := f.status().Gateways
		return g[0].Connections+g[1].Connections+g[2].Connections == 300
	})
	gw2, gw3 := f.gateway("gw2"), f.gateway("gw3")
	f.fails(1, words("cancel gw1"), "no drain or move is running")
	f.fails(1, words("drain gw1 --to gw9"), `unknown gateway "gw9"`)
	f.fails(2, words("drain gw1 --to gw1"), "its own target")

	f.MustRelay(words("drain gw1 --to gw2 --within 5m --detach")...)
	f.expectStates("draining serving serving")
	eventually(t, "the drain went on", func() bool { return f.gateway("gw2").Connections > gw2.Connections })
	p := f.operate("cancel", "gw1")
	f.expectStates("serving serving serving")
	if arrived := f.gateway("gw2").Connections - gw2.Connections; p.Moved != arrived || p.Remaining == 0 {
		t.Errorf("cancelling: %+v, and %d arrived", p, arrived)
	}

	f.MustRelay(words("drain gw1 --to gw2")...)
	f.fails(1, words("cancel gw1"), "its drain has finished")
	f.fails(1, words("drain gw2 --to gw1 --detach"), "gw1: it is drained", "choose other targets")
	f.expectStates("drained serving serving")
	if g := f.gateway("gw3"); g.Buckets != gw3.Buckets {
		t.Errorf("gw3 was no target, but went from %d buckets to %d", gw3.Buckets, g.Buckets)
	}
	clients.Check()
}

func TestADryRunListsEveryBlockerAndMovesNothing(t *testing.T) {
	f := startOnOne(t)
	clients := crowd.Gather(t, f.Fleet, 100)
	var report admin.DryRunReport
	f.RelayJSON(&report, "drain", "gw1", "--dry-run")
	if report.Connections != 100 || !slices.Equal(report.Targets, words("gw2")) {
		t.Errorf("with nothing in the way: %+v", report)
	}

	listeners := f.gateway("gw2").Listeners
	f.signalEcho("gw2", syscall.SIGKILL)
	eventually(t, "gw2 missed its workers", func() bool { return f.gateway("gw2").Listeners == listeners-2 })
	f.MustRelay("lab", "fault", "kill-agent", "front2")
	r := f.Relay("drain", "gw1", "--dry-run", "--json")
	check(t, json.Unmarshal([]byte(r.Stdout), &report))
	if b := report.Blockers; r.Code != 1 || len(b) != 2 || b[0].Remedy == "" || b[1].Remedy == "" ||
		!strings.Contains(b[0].What, "port 7000") || !strings.Contains(b[1].What, "front2") {
		t.Errorf("with no worker on the target, and a stale front: exit status %d, %+v", r.Code, report)
	}
	if g := f.gateway("gw1"); g.State != "serving" || g.Connections != 100 {
		t.Errorf("after the dry runs: %+v", g)
	}
	clients.Check()
}

func TestWhereFollowsAConnectionEvenAsAStraggler(t *testing.T) {
	f := startOnOne(t)
	clients := crowd.Gather(t, f.Fleet, 50)
	vips := crowd.EchoAddrs(f.Fleet)
	conn4, conn6 := crowd.Dial(t, f.Fleet, vips[0]), crowd.Dial(t, f.Fleet, vips[1])
	check(t, crowd.Echo(conn4, crowd.Random(1), 1))
	check(t, crowd.Echo(conn6, crowd.Random(1), 1))
	expect := func(owner, holder string) (l admin.Location) {
		t.Helper()
		for i, args := range [][]string{{conn4.LocalAddr().String(), vips[0].String()}, {conn6.LocalAddr().String()}} {
			var found struct{ Flows []admin.Location }
			f.RelayJSON(&found, append(words("where"), args...)...)
			if l = found.Flows[0]; len(found.Flows) != 1 || l.Service != vips[i] || l.Owner != owner || l.Holder != holder || l.Socket != "connected" {
				t.Fatalf("where %v: %+v, want owner %s and holder %q", args, found, owner, holder)
			}
		}
		return l
	}
	eventually(t, "gw1 had them all", func() bool { return f.gateway("gw1").Connections == 52 })
	first := expect("gw1", "")

	f.signalEcho("gw1", syscall.SIGSTOP)
	f.MustRelay("drain", "gw1", "--detach")
	eventually(t, "the buckets had gone", func() bool { return f.gateway("gw1").Buckets == 0 })
	if l := expect("gw2", "gw1"); l.Epoch <= first.Epoch || l.Bucket != first.Bucket || l.Worker != first.Worker || l.StaysBecause == "" {
		t.Errorf("as a straggler: %+v, and before: %+v", l, first)
	}
	if r := f.Relay("drain", "gw1", "--dry-run"); r.Code != 1 || !strings.Contains(r.Stdout, "did not yield in time") {
		t.Errorf("a dry run with stragglers: %+v", r)
	}
	f.signalEcho("gw1", syscall.SIGCONT)
	f.MustRelay("drain", "gw1")
	if l := expect("gw2", ""); l.Worker == 0 || l.Worker == first.Worker {
		t.Errorf("after its move: %+v, and before: %+v", l, first)
	}

	f.fails(1, words("where 203.0.113.9:1"), "no such connection")
	f.fails(1, words("where 203.0.113.9:1 203.0.113.1:7000"), "not one of the fleet's VIPs")
	f.fails(2, words("where 203.0.113.9 203.0.113.1"), "not an address and a port")
	f.MustRelay("lab", "fault", "kill-agent", "gw2")
	f.fails(1, []string{"where", fmt.Sprint(conn4.LocalAddr()), vips[0].String()}, "should be on gw2, whose agent does not answer")
	clients.Check()
}

func TestAWatchShowsEachChangeUntilItIsInterrupted(t *testing.T) {
	f := start(t, 2)
	watch := f.RelayCommand("status", "--watch")
	lines := bufio.NewScanner(must(watch.StdoutPipe()))
	check(t, watch.Start())
	await := func(pattern string) {
		t.Helper()
		eventually(t, "it showed "+pattern, func() bool { return lines.Scan() && regexp.MustCompile(pattern).Match(lines.Bytes()) })
	}
	await(`^front2 +serving$`)
	f.MustRelay("drain", "gw1")
	await(`^gw1 +drained`)
	f.powerOff("front2")
	await(`^front2 +down \(its daemon does not answer`)
	check(t, watch.Process.Signal(os.Interrupt))
	check(t, watch.Wait())
}
