package main

import (
	"strings"
	"time"
)

// staleFront tries every way to get a drain past a front that steers by an old table.
func staleFront(r *round) {
	refused := func(after string) {
		res := r.drain("gw1", "--within 4s")
		r.expect("D6", res.exit == 1, "%s, a drain exited %d beside a stale front", after, res.exit)
	}
	r.steadily(func() {
		r.fault("kill-agent front1")
		res := r.drain("gw1", "--within 8s")
		r.expect("D6", res.exit == 1 && strings.Contains(res.stderr+string(res.stdout), "front1"), "beside a stale front, a drain exited %d: %s", res.exit, res.stderr)
		r.fault("kill-agent gw1, restart-agent gw1")
		refused("after its agent restarted")
		r.expect("C17", r.relay("remove front1").exit == 1, "remove took out a front that steers")
		r.expect("D7", r.relay("drain front1 --within 3s --json").exit == 1, "a front with no daemon was drained")
		refused("after the front's own drain failed")
		r.fault("kill store1, restart store1 --wipe")
		time.Sleep(3 * sec)
		refused("after a wipe")
		r.fault("restart-agent front1")
		r.undrain("front1")
		r.persist("C3", "drain gw1", func() bool { return r.powerOff("gw1", "") })
	})
}

// standbyFront stops the store when one front has already lost it, and has missed a gateway's death.
func standbyFront(r *round) {
	r.fault("cut front1 store1")
	r.lose("gw2", "kill")
	time.Sleep(servedAgain)
	r.join(100, habits[0])
	r.steadily(func() {
		time.Sleep(2 * sec)
		r.fault("kill store1")
		time.Sleep(servedAgain)
	})
	r.fault("heal front1, restart store1, restart gw2")
}

// frontDrains reboots each front after its drain, and then leaves only one.
func frontDrains(r *round) {
	r.addSilent()
	from := now()
	for _, f := range r.named("front") {
		r.must("D7", "drain "+f+" --json")
		r.fault("kill " + f + ", restart " + f)
		r.undrain(f)
	}
	r.add(&r.record.calm, span{from: from, to: now()})
	r.steadily(func() {
		for _, f := range []string{"front1", "front2"} {
			r.must("D7", "drain "+f+" --json")
			r.fault("kill " + f)
		}
		r.expect("D7", r.relay("drain front3 --json").exit == 1, "the last front was drained")
		r.patch(func() {})
		r.fault("restart front1")
		r.undrain("front1")
		for _, router := range r.named("router")[:len(r.named("router"))/2] {
			r.fault("kill " + router)
		}
	})
	r.patch(func() { r.suffer(outage{"freeze front3", "thaw front3", 5 * sec}) })
}

// wholeHosts patches hosts that are each gateway and front, and three of them the store too. Then one freezes and one dies.
func wholeHosts(r *round) {
	r.addSilent()
	from := now()
	for _, g := range gateways {
		r.expect("D1", r.powerOff(g, ""), "drain %s failed in a healthy fleet", g)
		r.fault("restart " + g)
		r.undrain(g)
		r.rebalance()
	}
	r.add(&r.record.calm, span{from: from, to: now()})
	r.patch(func() { r.suffer(outage{"freeze gw2", "thaw gw2", 9 * sec}) })
	r.awaitRetries()
	r.away("gw1")
	r.fault("thaw gw1")
	r.awaitRetries()
	r.lose("gw3", "kill")
	time.Sleep(3 * sec)
	r.steadily(func() {
		r.declareDead("gw3")
		r.awaitResets("gw3")
		r.expect("F9", r.powerOff("gw4", ""), "a drain failed beside a dead host")
	})
}

// fullLink drains gateways whose links are full, so that their segments queue behind the fence.
func fullLink(r *round) {
	r.must("L6", "lab shape gw1 --rate 30mbit --queue 200ms")
	r.must("L6", "lab shape gw2 --rate 30mbit --queue 200ms --fifo")
	r.join(60, habit{kind: "bulk", port: echoPort, nearby: true, talk: (*client).bulk})
	time.Sleep(3 * sec)
	for _, g := range gateways[:2] {
		r.persist("C3", "drain "+g, func() bool { return r.powerOff(g, "") })
	}
}

// overloadedLink is like fullLink, but the clients offer several times the links' rate, and do not slow down.
func overloadedLink(r *round) {
	r.must("L6", "lab shape gw1 --rate 4mbit --queue 200ms")
	r.must("L6", "lab shape gw2 --rate 4mbit --queue 200ms --fifo")
	time.Sleep(3 * sec)
	for _, g := range gateways[:2] {
		r.persist("C3", "drain "+g, func() bool { return r.powerOff(g, "") })
	}
}

// oldClients moves the connections of stacks that lack each of TCP's options, or ask for more.
func oldClients(r *round) {
	for _, setting := range []string{"tcp_ecn=1", "tcp_timestamps=0", "tcp_sack=0", "tcp_window_scaling=0"} {
		r.load.betweenHandshakes(func() {
			for _, name := range r.named("client") {
				res := r.run("ip", "netns", "exec", r.lab.node(name).Netns, "sysctl", "net.ipv4."+setting)
				r.expect("audit", res.exit == 0, "sysctl: %s", res.stderr)
			}
		})
		for _, h := range habits {
			r.join(h.share, h)
		}
		time.Sleep(sec)
	}
	r.shuffle(func() { r.suffer(outage{"kill-agent gw2", "restart-agent gw2", sec}) })
	r.away("gw3")
	r.fault("thaw gw3")
	r.patch(func() {})
}

// lostVIPs takes the VIPs off a gateway, as a network manager may. A balancer's health check would go round it within 5 s.
func lostVIPs(r *round) {
	lose := func() {
		for _, vip := range []string{r.lab.VIP4.String() + "/32", r.lab.VIP6.String() + "/128"} {
			res := r.run("ip", "-n", r.lab.node("gw2").Netns, "address", "del", vip, "dev", "lo")
			r.expect("audit", res.exit == 0, "%s", res.stderr)
		}
	}
	lose()
	time.Sleep(5 * sec)
	r.steadily(func() {})
	r.patch(lose)
}
