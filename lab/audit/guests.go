package main

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"
)

// The audit's own servers have the hundred ports from here.
const guestPort = 7100

func isGuests(port uint16) bool { return guestPort <= port && port < guestPort+100 }

// echoes reports whether a port's transcripts are judged as an echo's. Clients of HTTP keep none, and compare for themselves.
func echoes(port uint16) bool { return port == echoPort || port == edgePort || isGuests(port) }

// A guest is a worker that the audit has started on a node: the specimen, or user.py.
type guest struct {
	cmd    *exec.Cmd
	mu     sync.Mutex
	output bytes.Buffer
}

func (g *guest) Write(b []byte) (int, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.output.Write(b)
}

// said returns the lines that begin with a word.
func (g *guest) said(word string) []string {
	g.mu.Lock()
	defer g.mu.Unlock()
	return slices.DeleteFunc(strings.Split(g.output.String(), "\n"), func(l string) bool { return !strings.HasPrefix(l, word) })
}

// host starts a worker, which lasts until its node loses power or the round ends. If it says "broken", so is the promise id.
func (r *round) host(id, name string, argv ...string) *guest {
	// An agent takes an unprivileged worker only from its node's cgroup, which "ip netns exec" would not join.
	g := &guest{cmd: exec.Command(*relayPath, append([]string{"lab", "exec", name, "--"}, argv...)...)}
	g.cmd.Env = append(os.Environ(), "RELAY_LAB="+r.labName, "PYTHONPATH=examples/python", "RELAY_AGENT="+filepath.Join(r.lab.Dir, "nodes", name, "run/agent.sock"))
	who := fmt.Sprintf("%.60s on %s", strings.Join(argv, " "), name)
	g.cmd.Stdout, g.cmd.Stderr = g, g
	if err := g.cmd.Start(); err != nil {
		r.check(err)
		return g
	}
	r.cleanups = append(r.cleanups, func() {
		_ = g.cmd.Process.Kill() // it may have gone with its node
		_ = g.cmd.Wait()
		broken := g.said("broken")
		r.expect(id, len(broken) == 0, "%s said %d times: %.300s", who, len(broken), strings.Join(broken, "; "))
		r.note("%s said %.3000q", who, strings.Join(slices.DeleteFunc(g.said(""), func(l string) bool { return strings.HasPrefix(l, "served") }), "\n"))
	})
	r.persist("audit", "starting "+who, func() bool { return len(g.said("listening")) > 0 })
	return g
}

// specimen starts that server with some manners, on guestPort and the ports after it.
func (r *round) specimen(name string, manners ...string) *guest {
	argv := []string{filepath.Join(filepath.Dir(*relayPath), "specimen")}
	for i, m := range manners {
		argv = append(argv, fmt.Sprint(guestPort+i), m)
	}
	return r.host("A1", name, argv...)
}

func (r *round) python(name string, uid int, manner string, port uint16, args ...string) *guest {
	return r.host("Q10", name, append([]string{"python3", "-uB", "lab/audit/specimen/user.py", fmt.Sprint(uid), manner, fmt.Sprint(port)}, args...)...)
}

// everywhere starts workers on each gateway, and gives them time to link and to have their ports opened.
func everywhere(start func(gateway string)) {
	for _, g := range gateways {
		start(g)
	}
	time.Sleep(3 * sec)
}
