package main

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"
)

// gateways are those of this process's round. Few rounds have more than four.
var gateways = []string{"gw1", "gw2", "gw3", "gw4"}

// fault applies actions such as "cut gw1 gw2, kill store1 & kill store2": in turn, or with & at once.
func (r *round) fault(actions string) {
	for step := range strings.SplitSeq(actions, ", ") {
		var together sync.WaitGroup
		for action := range strings.SplitSeq(step, " & ") {
			together.Go(func() {
				f := strings.Fields(action)
				r.track(f[0], f[1], f[2:]...)
				if f[0] == "restart" && slices.Contains(gateways, f[1]) {
					// It can serve clients before the command returns.
					together.Go(func() { r.capture(f[1]) })
				}
				r.must("L3", "lab fault "+action)
			})
		}
		together.Wait()
	}
}

// persist repeats a command that faults may have upset, for the 45 s that an undrain may take after a boot.
func (r *round) persist(id, what string, try func() bool) bool {
	for end := now() + 45*time.Second; now() < end; time.Sleep(500 * time.Millisecond) {
		if try() {
			return true
		}
	}
	r.expect(id, false, "%s still fails at %v, 45 s after the last repair", what, now())
	return false
}

// reopen ends the time in which a gateway must send nothing.
func (r *round) reopen(gateway string) { r.end(&r.record.empty, gateway, now()) }

// end cuts a gateway's spans short.
func (r *round) end(spans *[]span, gateway string, at instant) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for i, s := range *spans {
		if s.gateway == gateway {
			(*spans)[i].to = min(s.to, at)
		}
	}
}

func (r *round) undrain(gateway string) {
	r.reopen(gateway)
	r.persist("C7", "undrain "+gateway, func() bool { return r.relay("undrain "+gateway).exit == 0 })
}

func (r *round) rebalance() {
	r.persist("C3", "rebalance", func() bool {
		res, _ := r.operate("", "rebalance")
		return res.exit == 0
	})
}

func (r *round) drain(gateway, flags string) result {
	res, o := r.operate(gateway, "drain "+gateway+" "+flags)
	if _, rest, limited := strings.Cut(flags, "--within "); limited {
		limit, err := time.ParseDuration(strings.Fields(rest)[0])
		r.check(err)
		r.countGivenUp(limit, res, o, gateway)
	}
	if res.exit == 0 {
		r.expect("D1", o.Remaining == 0, "drain %s exited 0 with %d remaining", gateway, o.Remaining)
		r.mu.Lock()
		defer r.mu.Unlock()
		r.record.empty = append(r.record.empty, span{gateway, res.to, forever})
	}
	return res
}

// powerOff drains a gateway, and cuts its power the instant that the drain exits 0.
func (r *round) powerOff(gateway, flags string) bool {
	drained := r.drain(gateway, flags).exit == 0
	if drained {
		r.fault("kill " + gateway)
	}
	return drained
}

// mustPowerOff allows a gateway one drain, and then reboots it.
func (r *round) mustPowerOff(id, gateway, beside string, flags ...string) {
	if !r.powerOff(gateway, strings.Join(flags, " ")) {
		r.expect(id, false, "drain %s failed beside %s", gateway, beside)
		return
	}
	r.fault("restart " + gateway)
	r.undrain(gateway)
}

// on runs a command in a node's namespace.
func (r *round) on(name string, argv ...string) string {
	res := r.run(append([]string{"ip", "netns", "exec", r.lab.node(name).Netns}, argv...)...)
	r.expect("audit", res.exit == 0, "on %s, %v: %s", name, argv, res.stderr)
	return string(res.stdout)
}

// patch takes gw1 through a drain and a reboot, and calls upset in the middle of the drain.
func (r *round) patch(upset func()) {
	off := make(chan bool)
	go func() { off <- r.powerOff("gw1", "--within 4s") }()
	time.Sleep(300*time.Millisecond + upTo(r.rand, time.Second))
	upset()
	if <-off || r.persist("C3", "drain gw1", func() bool { return r.powerOff("gw1", "") }) {
		r.fault("restart gw1")
	}
	r.undrain("gw1")
	r.rebalance()
}

// shuffle keeps connections moving between all gateways, so that upset lands inside handoffs.
func (r *round) shuffle(upset func()) {
	done := make(chan struct{})
	var movers sync.WaitGroup
	for _, from := range gateways {
		own := fork(r.rand)
		movers.Go(func() {
			for {
				select {
				case <-done:
					return
				case <-time.After(upTo(own, 300*time.Millisecond)):
					r.operate(from, fmt.Sprintf("move --from %s --count %d", from, *clients/10))
				}
			}
		})
	}
	time.Sleep(time.Second)
	upset()
	close(done)
	movers.Wait()
}

// An outage is a fault that must cost no connection, and its repair.
type outage struct {
	fault, repair string
	lasts         time.Duration
}

func (r *round) suffer(o outage) {
	r.fault(o.fault)
	time.Sleep(o.lasts)
	if o.repair != "" {
		r.fault(o.repair)
	}
}

// inDrains is the script that has each outage strike a drain, and then all of them strike moves.
func inDrains(outages ...outage) func(*round) {
	return func(r *round) {
		for _, o := range outages {
			r.patch(func() { r.suffer(o) })
		}
		r.shuffle(func() {
			for _, o := range outages {
				o.lasts = min(o.lasts, time.Second)
				r.suffer(o)
				time.Sleep(500 * time.Millisecond)
			}
		})
	}
}

// join adds n clients to the load.
func (r *round) join(n int, h habit) {
	for range n {
		own := fork(r.rand)
		r.load.clients.Go(func() { r.load.visit(r.load.running, h, own) })
	}
}

// burst multiplies the traffic just before it calls during, and keeps it so until that returns.
func (r *round) burst(during func()) {
	time.Sleep(8 * sec) // for the gateways to learn what is usual
	stay, leave := context.WithCancel(r.load.running)
	defer leave()
	h := habit{kind: "bursting", port: echoPort, pace: 5 * time.Millisecond, nearby: true, talk: (*client).echo}
	if strings.Contains(r.flags, "--edge") {
		h.port = edgePort
	}
	for range 160 {
		own := fork(r.rand)
		r.load.clients.Go(func() { r.load.visit(stay, h, own) })
	}
	time.Sleep(sec / 5)
	during()
}

// startFlood adds a heavy topic, with subscribers that keep up, lag, and fall too far behind.
func (r *round) startFlood() {
	for _, port := range []uint16{tcpPort, tlsPort, wsPort} {
		for _, nap := range []time.Duration{0, time.Second, 14 * time.Second} {
			r.join(1, habit{kind: "flooded", port: port, nap: nap, talk: (*client).watchFlood, nearby: true})
		}
	}
	r.join(1, habit{kind: "flooding", port: tcpPort, talk: (*client).flood, nearby: true})
}
