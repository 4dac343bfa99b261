package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"net"
	"net/netip"
	"strings"
	"sync"
	"time"
)

const nobodysUID = 65534

// library moves the clients of each kind of server about, while agents crash, so that many moves fail too.
func library(r *round) {
	const served, parked, web, python = guestPort, guestPort + 1, guestPort + 2, guestPort + 3
	var specimens []*guest
	start := func(g string) {
		specimens = append(specimens, r.specimen(g, "served", "parked", "http"), r.specimen(g, "served", "parked", "http"))
		r.python(g, nobodysUID, "honest", python)
	}
	everywhere(start)
	for _, port := range []uint16{served, parked, python} {
		r.join(100, habit{kind: "counted", port: port, pace: sec / 4, talk: (*client).echo})
		r.join(30, habit{kind: "counted-zero-window", port: port, pace: sec, nap: 8 * sec, talk: (*client).echo})
		r.join(30, habit{kind: "counted-closed", port: port, nap: 20 * sec, life: sec, talk: (*client).echo})
	}
	r.join(100, habit{kind: "pipelining", port: web, halting: true, talk: (*client).pipeline})
	r.join(100, habit{kind: "events", port: web, talk: (*client).events})
	time.Sleep(2 * sec)
	r.shuffle(func() {
		for range 12 {
			r.join(2, habit{kind: "panicking", port: served + uint16(r.rand.IntN(2)), nearby: true, talk: (*client).causePanic})
			g := gateways[r.rand.IntN(len(gateways))]
			r.suffer(outage{"kill-agent " + g, "restart-agent " + g, upTo(r.rand, 300*time.Millisecond)})
			time.Sleep(upTo(r.rand, sec))
		}
	})
	for _, g := range gateways[:2] {
		if r.persist("A1", "drain "+g, func() bool { return r.powerOff(g, "") }) {
			r.fault("restart " + g)
			start(g)
			r.undrain(g)
		}
	}
	r.rebalance()
	requests := map[string]bool{}
	for _, s := range specimens {
		for _, line := range s.said("served") {
			r.expect("A2", !requests[line], "%s twice", line)
			requests[line] = true
		}
	}
	r.remark("%d requests", len(requests))
}

// stubborn drains a gateway whose servers, each in its own way, cannot or will not let their connections move.
func stubborn(r *round) {
	manners := []string{"plain", "oversized", "staying", "pinned", "http"}
	everywhere(func(g string) { r.specimen(g, manners...) })
	stay, leave := context.WithCancel(r.load.running)
	defer leave()
	var visitors sync.WaitGroup
	join := func(h habit) {
		h.pace, h.nearby = sec/2, true
		for range 40 {
			own := fork(r.rand)
			visitors.Go(func() { r.load.visit(stay, h, own) })
		}
	}
	for i, m := range manners[:4] {
		join(habit{kind: m, port: guestPort + uint16(i), talk: (*client).echo})
	}
	join(habit{kind: "hijacked", port: guestPort + 4, talk: (*client).hijacked})
	join(habit{kind: "http2", port: guestPort + 4, talk: (*client).http2})
	time.Sleep(2 * sec)
	before := r.guestSockets()
	res := r.drain("gw1", "")
	left, said := r.guestSockets(), res.stderr+string(res.stdout)
	r.expect("A3", res.exit == 1 && len(before) > 0 && maps.Equal(before, left), "the drain exited %d, and left %d of %d that cannot move", res.exit, len(left), len(before))
	states, _ := r.status()
	r.expect("A3", states["gw1"].Connections == len(left), "%d connections are left, of which only %d cannot move", states["gw1"].Connections, len(left))
	for _, name := range []string{"opted in", "the limit is", "keeping the connection", "a specimen is pinned", "hijacked", "HTTP/2"} {
		r.expect("A3", strings.Contains(said, name), "the drain does not say %q: %s", name, said)
	}
	time.AfterFunc(5*sec, leave)
	r.expect("A3", r.powerOff("gw1", ""), "the drain did not wait for the last clients to leave")
	visitors.Wait()
}

// rejected drains a server whose state no target can read. Its buckets then go on from target to target, with other clients, which the judge of P2 does not allow for.
func rejected(r *round) {
	everywhere(func(g string) { r.specimen(g, "rejecting") })
	r.join(200, habit{kind: "rejected", port: guestPort, pace: sec / 2, talk: (*client).echo})
	time.Sleep(5 * sec)
	before := r.guestSockets()
	res := r.drain("gw1", "")
	left := r.guestSockets()
	r.expect("A3", res.exit == 1 && len(before) > 0 && maps.Equal(before, left), "the drain exited %d, and left %d of %d that cannot move", res.exit, len(left), len(before))
	r.expect("A3", strings.Contains(res.stderr, "a state from the future"), "the drain does not give the target's reason: %s", res.stderr)
}

// careless drains a server that closes a connection which it is asked to hand off. It must not lose them all.
func careless(r *round) {
	everywhere(func(g string) { r.specimen(g, "careless") })
	r.crowdGuests(2000)
	before := r.guestSockets()
	res := r.drain("gw1", "")
	time.Sleep(3 * sec)
	left := r.guestSockets()
	r.expect("A4", res.exit == 1 && len(left) > len(before)/2, "the drain exited %d, and left %d of %d", res.exit, len(left), len(before))
	r.remark("the drain stopped with %d of %d closed", len(before)-len(left), len(before))

	// A client's host has no agent.
	r.specimen("client1", "served", "parked", "plain")
	for port := range uint16(3) {
		r.expect("A5", inNamespace(r.lab.node("client1").Netns, func() error {
			c, err := net.DialTimeout("tcp", fmt.Sprint("127.0.0.1:", guestPort+port), 5*sec)
			if err != nil {
				return err
			}
			defer c.Close()
			_ = c.SetDeadline(time.Now().Add(5 * sec))
			_, _ = c.Write([]byte("alone")) // the read sees any failure
			_ = c.(*net.TCPConn).CloseWrite()
			if got, err := io.ReadAll(&uncounted{ReadWriter: c}); string(got) != "alone" {
				return fmt.Errorf("got %q and %w", got, err)
			}
			return nil
		}) == nil, "with no agent, port %d does not echo", guestPort+port)
	}
}

// crowdGuests opens connections to guestPort that are no part of the record, and stay until the round ends.
func (r *round) crowdGuests(n int) {
	r.check(inNamespace(r.lab.node("client1").Netns, func() error {
		for range n {
			c, err := net.DialTimeout("tcp", netip.AddrPortFrom(r.lab.VIP4, guestPort).String(), 5*sec)
			if err != nil {
				return err
			}
			r.cleanups = append(r.cleanups, func() { c.Close() })
		}
		return nil
	}))
	time.Sleep(sec)
}

// guestSockets returns the two ends of each open connection that the guests of gw1 have.
func (r *round) guestSockets() map[string]bool {
	all := map[string]bool{}
	for line := range strings.Lines(r.ss("gw1", "-Htn", "state", "established", fmt.Sprintf("sport >= :%d and sport < :%d", guestPort, guestPort+100))) {
		all[strings.Join(strings.Fields(line)[2:], " ")] = true
	}
	return all
}

// crashedWriters kills workers that have written more than their clients have room for. That must still arrive.
func crashedWriters(r *round) {
	crashed := make(chan struct{})
	r.join(200, habit{kind: "late-reader", port: echoPort, nap: sec, nearby: true, talk: func(c *client) error {
		sent, got := c.noise(30_000), make([]byte, 30_000)
		_, _ = c.socket.Write(sent) // the read sees any failure
		<-crashed
		_ = c.socket.SetReadDeadline(time.Now().Add(patience))
		n, err := io.ReadFull(c.socket, got)
		r.expect("W5", bytes.Equal(sent, got), "%v got %d of the bytes that had been written: %v", c.log.local, n, err)
		return nil
	}})
	time.Sleep(3 * sec)
	r.lose("gw1", "kill-worker")
	r.lose("gw2", "kill-worker")
	r.operate("gw2", "move --from gw2 --count 200")
	time.AfterFunc(5*sec, func() { close(crashed) })
	r.patch(func() {})
	<-crashed
}
