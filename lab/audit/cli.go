package main

import (
	"bytes"
	"context"
	"encoding/json"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"
)

// The documented JSON.
type (
	labStatus struct {
		VIP4, VIP6   netip.Addr
		ServerName   string `json:"server_name"`
		CAFile       string `json:"ca_file"`
		RouterNetns  string `json:"router_netns"`
		Dir          string
		Logins       int
		BackbonePids []int `json:"backbone_pids"`
		Proxy        struct {
			Netns, Backend string
			PublishURL     string `json:"publish_url"`
		}
		Nodes []node
	}
	node struct {
		Name, Role, Netns, Link string
		Addrs                   []netip.Addr
		Processes               []process
	}
	process struct {
		Pid  int
		Role string
	}
	gatewayStatus struct {
		Name, State string
		Connections int
		Buckets     int
		Counters    map[string]int
	}
	flow struct {
		Owner, Holder string
		Worker        int `json:"worker_pid"`
	}
	outcome struct {
		Moved, Remaining, Aborted, Evicted, Handshakes int
		Seconds                                        float64
	}
)

func (l labStatus) node(name string) node {
	return l.Nodes[slices.IndexFunc(l.Nodes, func(n node) bool { return n.Name == name })]
}

type result struct {
	exit   int
	stdout []byte
	stderr string
	span
}

// run runs a program that must exit within a minute.
func (r *round) run(argv ...string) result {
	limit := time.Minute
	if r.outwaitsADeath {
		limit += r.grace()
	}
	limit += r.handshakeLife
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	res := r.runUntil(ctx, os.Kill, argv...)
	r.expect("C1", res.exit >= 0, "%s did not exit within %v", strings.Join(argv, " "), limit)
	return res
}

// runUntil runs a program, signals it when ctx ends, notes it in the timeline, and holds it to the rule for --json.
func (r *round) runUntil(ctx context.Context, signal os.Signal, argv ...string) result {
	var stdout, stderr bytes.Buffer
	cmd := exec.CommandContext(ctx, argv[0], argv[1:]...)
	cmd.Cancel = func() error { return cmd.Process.Signal(signal) }
	cmd.WaitDelay = time.Minute
	cmd.Env = append(os.Environ(), "RELAY_LAB="+r.labName)
	cmd.Stdout, cmd.Stderr = &stdout, &stderr
	from := now()
	_ = cmd.Run() // the exit status tells
	res := result{cmd.ProcessState.ExitCode(), stdout.Bytes(), stderr.String(), span{from: from, to: now()}}
	line := strings.Join(argv, " ")
	r.note("%.3f-%.3f exit %d: %s %.300s %.1500q", from.Seconds(), res.to.Seconds(), res.exit, line, bytes.Join(bytes.Fields(res.stdout), nil), stderr.String())
	if slices.Contains(argv, "--json") && (res.exit == 0 || res.exit == 1) {
		r.expect("C2", json.Valid(res.stdout), "%s exited %d and printed %.80q", line, res.exit, res.stdout)
	}
	return res
}

func (r *round) relay(line string) result {
	return r.run(append([]string{*relayPath}, strings.Fields(line)...)...)
}

func (r *round) must(id, line string) result {
	res := r.relay(line)
	r.expect(id, res.exit == 0, "relay %s exited %d at %v", line, res.exit, res.to)
	return res
}

func (r *round) labStatus() (s labStatus) {
	_ = json.Unmarshal(r.must("L1", "lab status --json").stdout, &s) // run has judged the JSON
	return s
}

func (r *round) status() (byName map[string]gatewayStatus, total int) {
	var s struct{ Gateways []gatewayStatus }
	_ = json.Unmarshal(r.must("C1", "status --json").stdout, &s)
	byName = map[string]gatewayStatus{}
	for _, g := range s.Gateways {
		byName[g.Name] = g
		total += g.Connections
	}
	return byName, total
}

// operate runs a drain, move or rebalance, which may take connections from source.
func (r *round) operate(source, line string) (result, outcome) {
	res := r.relay(line + " --json")
	var o outcome
	_ = json.Unmarshal(res.stdout, &o)
	r.allowMoves(source, res, o)
	if res.exit == 0 && !strings.HasPrefix(line, "drain") { // a drain counts those that it gave up
		for range o.Handshakes {
			r.add(&r.record.unbegun, span{source, res.from, res.to})
		}
	}
	return res, o
}

func (r *round) allowMoves(source string, res result, o outcome) {
	may := span{source, res.from, res.to}
	if res.exit != 0 || o.Remaining > 0 {
		may.to += followsWithin // the agent may carry on, and stragglers follow later
	}
	r.add(&r.record.moves, may)
}

func (r *round) add(to *[]span, s span) {
	r.mu.Lock()
	defer r.mu.Unlock()
	*to = append(*to, s)
}
