package rig

import (
	"fmt"
	"os"
	"strings"
	"sync"
	"time"
)

// Background runs a daemon on a node, until the test ends.
func (r *Rig) Background(node string, argv ...string) {
	cmd := r.Command(node, append([]string{"env", "RELAY_CONFIG=" + os.DevNull}, argv...)...)
	r.Check(cmd.Start())
	r.t.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
}

// CommandOf returns the arguments of a node's daemon.
func (r *Rig) CommandOf(node, role string) []string {
	for _, p := range r.MustStatus().Node(node).Processes {
		if p.Role == role {
			text, err := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", p.PID))
			r.Check(err)
			return strings.Split(strings.TrimRight(string(text), "\x00"), "\x00")
		}
	}
	r.t.Fatalf("%s runs no %s", node, role)
	return nil
}

// Every calls f again and again, until the test ends.
func (r *Rig) Every(interval time.Duration, f func()) {
	var running sync.WaitGroup
	running.Go(func() {
		for ; r.t.Context().Err() == nil; time.Sleep(interval) {
			f()
		}
	})
	r.t.Cleanup(running.Wait)
}
