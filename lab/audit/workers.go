package main

import (
	"context"
	"fmt"
	"maps"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"syscall"
	"time"
)

// of keeps the connections that one of the processes holds.
func (s sockets) of(pids []int) sockets {
	maps.DeleteFunc(s, func(_ netip.AddrPort, pid int) bool { return !slices.Contains(pids, pid) })
	return s
}

// pids returns a node's processes, or with roles the first of each.
func (r *round) pids(name string, roles ...string) (pids []int) {
	seen := map[string]bool{}
	for _, p := range r.labStatus().node(name).Processes {
		if roles == nil || slices.Contains(roles, p.Role) && !seen[p.Role] {
			pids, seen[p.Role] = append(pids, p.Pid), true
		}
	}
	return pids
}

func (r *round) signal(sig syscall.Signal, pids []int) {
	for _, pid := range pids {
		r.check(syscall.Kill(pid, sig))
	}
}

// hang pauses all of a gateway's workers for some port, so that it may lend its buckets.
func (r *round) hang(gateway string, workers []int) (wake func()) {
	r.add(&r.record.unfit, span{gateway, now(), forever})
	r.signal(syscall.SIGSTOP, workers)
	return func() {
		r.signal(syscall.SIGCONT, workers)
		r.end(&r.record.unfit, gateway, now())
	}
}

// workerCrashes kills workers at rest, on a target and on a source. The others' connections must live.
func workerCrashes(r *round) {
	crash := func(gateway string) {
		spared := r.record.spared[r.lose(gateway, "kill-worker")]
		r.expect("audit", slices.ContainsFunc(slices.Collect(maps.Values(spared)), func(pid int) bool { return pid > 0 }), "no connection of %s was on a worker that survived", gateway)
	}
	crash("gw3")
	r.patch(func() { crash("gw2") })
	r.patch(func() { crash("gw1") })
}

// listeners changes how many share a port, also while no agent can tell the kernel how to choose among them.
func listeners(r *round) {
	r.fault("kill-agent gw2")
	r.lose("gw2", "kill-worker")
	r.patch(func() { r.fault("restart-agent gw2") })
	r.steadily(func() {
		r.fault("restart-workers gw2 & restart-workers gw3")
		r.suffer(outage{"kill-agent gw3", "restart-agent gw3", 3 * sec})
	})
	r.patch(func() {})
}

// strand pauses one worker of each service on gw1, and drains it. Only their connections may stay.
func (r *round) strand(flags string) (paused []int, stranded sockets) {
	paused = r.pids("gw1", "echo", "tidewater")
	r.signal(syscall.SIGSTOP, paused)
	r.note("%.3f paused %v", now().Seconds(), paused)
	stranded = r.sockets("gw1").of(paused)
	r.record.excepted = stranded
	res := r.drain("gw1", "--within 6s "+flags)
	r.add(&r.record.calm, res.span)
	left := r.sockets("gw1")
	r.expect("W2", res.exit == 1 && maps.Equal(left, stranded), "the drain exited %d and left %d connections; paused workers had %d", res.exit, len(left), len(stranded))
	r.locate("gw1", stranded)
	return paused, stranded
}

func pausedWorker(r *round) {
	paused, _ := r.strand("")
	r.fault("kill-agent gw1, restart-agent gw1")
	res := r.drain("gw1", "")
	took := res.to - res.from
	r.expect("D5", res.exit == 1 && took >= 35*sec && took < 45*sec, "a drain that could move nothing exited %d after %v", res.exit, took)
	for _, pid := range paused {
		named := regexp.MustCompile(fmt.Sprintf(`\b%d\b`, pid)).MatchString(res.stderr + string(res.stdout))
		r.expect("W3", named, "the drain does not name the paused process %d: %s", pid, res.stderr)
	}
	r.signal(syscall.SIGCONT, paused)
	r.patch(func() {})
}

// stragglers kills the owner of gw1's stragglers, and has gw1's agent miss that death.
func stragglers(r *round) {
	paused, stranded := r.strand("--to gw2")
	maps.Copy(r.record.spared[r.lose("gw2", "kill")], stranded)
	r.suffer(outage{"kill-agent gw1", "restart-agent gw1", 12 * sec})
	r.mourn("gw2")
	r.signal(syscall.SIGCONT, paused)
	r.patch(func() {})
}

// overload drains connections with megabytes queued, while targets run for only a tenth of the time.
func overload(r *round) {
	r.join(80, habit{kind: "bloated", port: echoPort, pace: 10 * sec, nearby: true, talk: (*client).bloat})
	time.Sleep(3 * sec)
	starving, relieve := context.WithTimeout(context.Background(), 15*sec)
	defer relieve()
	targets, fed := slices.Concat(r.pids("gw2"), r.pids("gw3"), r.pids("gw4")), make(chan struct{})
	go func() {
		for sleep(starving, 30*time.Millisecond) {
			r.signal(syscall.SIGSTOP, targets)
			time.Sleep(270 * time.Millisecond)
			r.signal(syscall.SIGCONT, targets)
		}
		close(fed)
	}()
	res, o := r.operate("gw1", "move --from gw1 --count "+strconv.Itoa(*clients/8))
	states, _ := r.status()
	putOff := states["gw1"].Counters["handoffs_refused"] + states["gw1"].Counters["handoffs_aborted"]
	r.expect("audit", putOff > 0, "no handoff was refused or aborted, so there was no overload")
	r.remark("starved, a move exited %d with %d moved, and %d handoffs were put off", res.exit, o.Moved, putOff)
	r.patch(func() { <-fed })
}
