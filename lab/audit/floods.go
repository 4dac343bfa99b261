package main

import (
	"context"
	"fmt"
	"sync"
	"syscall"
	"time"
)

// aLimit lets a drain give up handshakes, and changes neither its pace nor its time.
const aLimit = "--evict 1/s"

// floodOne leaves gw1 all the buckets, so that it alone meets a flood. Shared among four, one is too small to make any forget a handshake.
// The others stay drained.
func (r *round) floodOne() (stop func()) {
	for _, g := range gateways[1:] {
		r.expect("D1", r.drain(g, "").exit == 0, "drain %s failed in a healthy fleet", g)
	}
	r.watch(r.lab.node("client1").Netns, "input", fmt.Sprintf("tcp dport { 0, %d-%d }", firstFloodPort, firstFloodPort+floodPorts), "drop")
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	var flood sync.WaitGroup
	flood.Go(func() { r.check(inNamespace(r.lab.node("client1").Netns, func() error { return r.sendSYNs(ctx) })) })
	return func() { cancel(); flood.Wait() }
}

func (r *round) undrainOthers() {
	for _, g := range gateways[1:] {
		r.undrain(g)
	}
}

// floodForgets has clients wait in an accept queue, with bytes acknowledged, while a flood passes. Then their buckets leave.
func floodForgets(r *round, limit ...string) {
	if len(limit) == 0 {
		r.handshakeLife = 5 * time.Minute
	}
	stop := r.floodOne()
	var workers []int
	for _, p := range r.labStatus().node("gw1").Processes {
		if p.Role == "echo" {
			workers = append(workers, p.Pid)
		}
	}
	r.signal(syscall.SIGSTOP, workers)
	time.Sleep(4 * sec)
	for range 30 {
		r.join(10, habit{kind: "queued", port: echoPort, pace: sec, nearby: true, talk: (*client).echo})
		time.Sleep(sec / 10)
	}
	time.Sleep(10 * sec)
	stop()
	states, _ := r.status()
	forgotten := states["gw1"].Counters["drop_handshake_notes"]
	r.expect("audit", forgotten > 0, "the flood made gw1 forget no handshake")
	r.remark("%d handshakes forgotten", forgotten)
	time.Sleep(12 * sec) // the flood's own have had their time
	r.undrainOthers()    // no sooner, or gw1 would lend them its buckets
	var drain sync.WaitGroup
	drain.Go(func() { r.mustPowerOff("Q8", "gw1", "clients that a flood had hidden", limit...) })
	r.persist("Q8", "moving the buckets", func() bool {
		states, _ := r.status()
		return states["gw1"].Buckets == 0
	})
	time.Sleep(2 * sec)
	r.signal(syscall.SIGCONT, workers)
	drain.Wait()
}

// floodHoldsBack drains a gateway that is tracking all the handshakes that it can, while the flood goes on.
func floodHoldsBack(r *round) {
	stop := r.floodOne()
	defer stop()
	r.undrainOthers()
	time.Sleep(12 * sec)
	res := r.drain("gw1", aLimit)
	took := res.to - res.from
	r.expect("Q9", res.exit == 0 && took < 30*sec, "in a flood, a drain exited %d after %v", res.exit, took)
	r.remark("the drain took %.1f s", took.Seconds())
	if res.exit == 0 {
		r.fault("kill gw1")
	}
}
