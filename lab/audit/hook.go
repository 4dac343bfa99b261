package main

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"
)

// A hook is what the audit does when a roll asks it to patch a gateway. ctx ends with the hook's process.
type hook func(ctx context.Context, gateway string) (succeeded bool)

// beHook is the process that a roll runs. It leaves the work to the audit, which keeps the record.
func beHook(socket string) (exit int) {
	c, err := net.Dial("unix", socket)
	if err != nil {
		return 1
	}
	fmt.Fprintln(c, os.Getenv("RELAY_HOST"))
	if _, err := c.Read(make([]byte, 1)); err != nil {
		return 1
	}
	return 0
}

// A rolled is what one relay roll said, and what it did.
type rolled struct {
	result
	Patched []string
	Moved   int
	hooks   []span
}

// mostAtOnce returns the most hooks that were running together.
func (o rolled) mostAtOnce() (most int) {
	for _, h := range o.hooks {
		most = max(most, len(slices.DeleteFunc(slices.Clone(o.hooks), func(s span) bool { return !s.holds(h.from) })))
	}
	return most
}

func (o rolled) hooked() (names []string) {
	for _, h := range o.hooks {
		names = append(names, h.gateway)
	}
	slices.Sort(names)
	return names
}

func (r *round) roll(flags string, h hook) rolled {
	return r.rollUntil(context.Background(), os.Kill, flags, h)
}

// rollUntil runs relay roll, and signals it when ctx ends. It may move each gateway's connections once, before the hook.
func (r *round) rollUntil(ctx context.Context, signal os.Signal, flags string, h hook) (o rolled) {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Minute)
	defer cancel()
	self, err := os.Executable()
	r.check(err)
	socket := filepath.Join(os.TempDir(), r.labName+".hook")
	ln, err := net.Listen("unix", socket)
	if r.check(err); err != nil {
		return o
	}
	var hooks sync.WaitGroup
	hooks.Go(func() {
		for c, err := ln.Accept(); err == nil; c, err = ln.Accept() {
			hooks.Go(func() { r.serveHook(c, h, &o.hooks) })
		}
	})
	argv := []string{*relayPath, "roll", "--json", "--reboots=false", "--exec", self + " -hook " + socket}
	if !r.rollsFronts {
		argv = append(argv, "--only", "gateways")
	}
	o.result = r.runUntil(ctx, signal, append(argv, strings.Fields(flags)...)...)
	r.check(ln.Close())
	hooks.Wait()
	_ = json.Unmarshal(o.stdout, &o) // runUntil has judged the JSON
	for _, g := range gateways {
		if i := slices.IndexFunc(o.hooks, func(s span) bool { return s.gateway == g }); i >= 0 {
			r.add(&r.record.moves, span{g, o.from, o.hooks[i].from})
		} else if o.exit != 0 {
			r.add(&r.record.moves, span{g, o.from, o.to + 30*sec})
		}
	}
	for _, g := range gateways { // and then once more, to fill those that it patched last
		r.add(&r.record.moves, span{g, o.lastHookEnded(), o.to})
	}
	return o
}

func (o rolled) lastHookEnded() time.Duration {
	last := o.from
	for _, h := range o.hooks {
		last = max(last, h.to)
	}
	return last
}

func (r *round) serveHook(c net.Conn, h hook, log *[]span) {
	defer c.Close()
	name, _ := bufio.NewReader(c).ReadString('\n')
	gateway, from := strings.TrimSpace(name), now()
	if gateway == "" {
		return // it was ended before it spoke
	}
	r.add(&r.record.empty, span{gateway, from, forever})
	ctx, ended := context.WithCancel(context.Background())
	go func() { _, _ = c.Read(make([]byte, 1)); ended() }()
	succeeded := h(ctx, gateway)
	r.note("%.3f-%.3f the hook of %s: %v", from.Seconds(), now().Seconds(), gateway, succeeded)
	r.add(log, span{gateway, from, now()})
	if succeeded {
		_, _ = c.Write([]byte{1}) // the roll may have ended it
	}
}

// power is held by whoever is rebooting a node, or upsetting it during a roll.
func (r *round) power(name string) *sync.Mutex {
	power, _ := r.switches.LoadOrStore(name, new(sync.Mutex))
	return power.(*sync.Mutex)
}

// reboot is a hook that cuts the power at once.
func (r *round) reboot(_ context.Context, gateway string) bool {
	r.power(gateway).Lock()
	defer r.power(gateway).Unlock()
	r.fault("kill " + gateway + ", restart " + gateway)
	r.reopen(gateway)
	return true
}
