package main

import (
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/tidewater/relay/server/lab/judge/survey"
)

// elsewhere stands in for a pid, where a gate spoke for a connection.
const elsewhere = -1

// lose applies a fault that may cost connections. First it stops the victim from taking or giving
// any, so that its kernel can say which it has. Then the other gates say which they have kept.
func (r *round) lose(gateway, action string) span {
	doomed, spared := sockets{}, sockets{}
	var victims []int
	if action == "kill-worker" {
		victims = r.pids(gateway, "echo", "tidewater", "relay-proxy", "relay-edge") // the lab kills the first of each
	}
	from := now()
	switch action {
	case "kill-worker":
		r.signal(syscall.SIGSTOP, victims)
		for client, pid := range r.sockets(gateway) {
			map[bool]sockets{true: doomed, false: spared}[slices.Contains(victims, pid)][client] = pid
		}
	case "kill":
		res := r.run("ip", "-n", r.lab.RouterNetns, "link", "set", gateway, "down")
		r.expect("audit", res.exit == 0, "%s", res.stderr)
	default:
		r.fault(action + " " + gateway)
	}
	dark := now()
	if victims == nil {
		for flow, s := range r.survey(gateway) {
			if s.Standing != survey.Ended {
				doomed[flow.Client] = elsewhere
			}
		}
	}
	r.askTheOthers(gateway, victims == nil, doomed, spared)
	if action != "cut" {
		r.fault(action + " " + gateway)
	}
	loss := span{gateway, from, now()}

	r.mu.Lock()
	defer r.mu.Unlock()
	r.record.losses = append(r.record.losses, loss)
	r.record.doomed[loss], r.record.spared[loss], r.record.darkened[loss] = doomed, spared, dark
	r.record.absences = slices.DeleteFunc(r.record.absences, func(a span) bool { return a.gateway == gateway && a.from >= from })
	if victims == nil {
		r.record.unproven = append(r.record.unproven, span{gateway, loss.to, from + r.grace()})
	}
	return loss
}

// askTheOthers dooms what a dead host has left in doubt on its targets. It spares what another gateway has
// for its own: a source that aborted, or a target that heard of the commit. While the victim's agent lives,
// a connection may yet come to it, so then only those that a dying worker holds can be spared.
func (r *round) askTheOthers(victim string, wholeHost bool, doomed, spared sockets) {
	addr := r.lab.node(victim).Addrs[0]
	for _, g := range gateways {
		if g == victim {
			continue
		}
		for flow, s := range r.survey(g) {
			kept := s.Standing == survey.Serving || s.Standing == survey.Leaving && s.Peer != addr
			if kept && (wholeHost || doomed[flow.Client] != 0) {
				spared[flow.Client] = elsewhere
			} else if wholeHost && s == (survey.Socket{Standing: survey.Dormant, Peer: addr}) {
				doomed[flow.Client] = elsewhere
			}
		}
	}
}

func (r *round) pinDir(name string) string { return filepath.Join(r.lab.Dir, "nodes", name, "run/bpf") }

// survey asks a gateway's kernel, and not its agent, what its gate makes of each socket. One that is off has none.
func (r *round) survey(gateway string) survey.Sockets {
	var found survey.Gateway
	looked := span{gateway, now(), forever}
	err := inNamespace(r.lab.node(gateway).Netns, func() (err error) {
		found, err = survey.Take(r.pinDir(gateway))
		return err
	})
	r.mu.Lock()
	defer r.mu.Unlock()
	// A boot goes on after the fault that it mends has been noted as over.
	off := slices.ContainsFunc(r.record.impaired, func(s span) bool { return s.gateway == gateway && s.to > looked.from-20*sec })
	r.expect("audit", err == nil || off, "the gate of %s could not be read: %v", gateway, err)
	return found.Sockets
}

// targetDies cuts a target's power in a paced drain.
func targetDies(r *round) {
	r.outliveTarget("--within 4s", func() { time.Sleep(300*time.Millisecond + upTo(r.rand, sec)) })
}

// targetDiesInAHandoff does so while the target has connections from a source that goes as fast as it can.
func targetDiesInAHandoff(r *round) {
	agent := r.pids("gw2", "agent")
	r.outliveTarget("", func() {
		for end := now() + 5*sec; now() < end; {
			if handingOff, _ := survey.IsHandingOff(r.pinDir("gw1")); handingOff {
				time.Sleep(upTo(r.rand, 10*time.Millisecond))
				r.signal(syscall.SIGSTOP, agent) // which is quicker than cutting the power
				return
			}
		}
		r.expect("audit", false, "no handoff was seen")
	})
}

// outliveTarget allows one drain. The grace period is the default, and the target stays off.
func (r *round) outliveTarget(flags string, wait func()) {
	var drain sync.WaitGroup
	from := now()
	drain.Go(func() { r.expect("D8", r.powerOff("gw1", flags), "the drain did not outlive its target") })
	wait()
	loss := r.lose("gw2", "kill")
	drain.Wait()
	r.add(&r.record.calm, span{from: from, to: now()})
	time.Sleep(loss.from + r.grace() - now())
	r.awaitResets("gw2")
	// A client that tried just before the verdict, 10 s after the grace period, is reset only at its next try.
	time.Sleep(retriedBy(span{from: loss.from, to: loss.from + r.grace() + 10*sec}) - patience - now())
}
