package main

import (
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	wire "github.com/tidewater/relay/server/lab/judge/capture"
	"github.com/tidewater/relay/server/lab/judge/survey"
)

// track notes what a fault that is about to be applied means for the judges.
func (r *round) track(action, name string, peer ...string) {
	switch action {
	case "kill", "kill-agent", "pause", "freeze", "cut", "filter":
		r.add(&r.record.impaired, span{name, now(), forever})
	case "restart", "restart-agent", "resume", "thaw", "heal", "unfilter":
		r.end(&r.record.impaired, name, now())
	}
	if !slices.Contains(gateways, name) {
		return
	}
	if len(peer) > 0 && action != "restart" && !strings.HasPrefix(peer[0], "front") {
		return
	}
	switch action {
	case "cut", "freeze":
		r.leave(name)
	case "heal", "thaw":
		r.end(&r.record.absences, name, now())
	case "restart":
		r.end(&r.record.unproven, name, now())
	}
}

// leave begins an absence. If the gate cannot be read, it has lent nothing, and that explains no move.
func (r *round) leave(gateway string) {
	duties, _ := survey.ReadDuties(r.pinDir(gateway))
	has := func(c *conn) bool {
		vip := r.lab.VIP6
		if c.local.Addr().Is4() {
			vip = r.lab.VIP4
		}
		return duties.Serves(wire.Flow{Server: netip.AddrPortFrom(vip, c.port), Client: c.local})
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	from := now()
	r.record.absences = append(r.record.absences, span{gateway, from, forever})
	r.record.lent = append(r.record.lent, loan{gateway, from, has})
}

func (r *round) grace() time.Duration {
	_, value, _ := strings.Cut(r.flags, "--grace ")
	if d, err := time.ParseDuration(value); err == nil {
		return d
	}
	return time.Minute
}

// steadily runs f, during which no client may wait, unless its own gateway is away.
func (r *round) steadily(f func()) {
	from := now()
	f()
	time.Sleep(2 * noticeable)
	r.add(&r.record.steady, span{from: from, to: now()})
}

// awaitRetries waits until the clients of every gateway that has returned have tried again.
func (r *round) awaitRetries() {
	for _, a := range r.record.absences {
		if a.to != forever {
			time.Sleep(retriedBy(a) - now())
		}
	}
}

func (r *round) declareDead(gateway string) {
	r.persist("F5", "dead "+gateway, func() bool {
		from := now()
		if r.relay("dead "+gateway).exit != 0 {
			return false
		}
		r.end(&r.record.unproven, gateway, from)
		return true
	})
}

// awaitResets gives a gateway's death the 10 s that it takes to be declared, and its clients time to send.
func (r *round) awaitResets(gateway string) {
	r.add(&r.record.proven, span{gateway, now(), now() + servedAgain})
	time.Sleep(servedAgain)
}

// longFreeze freezes a gateway for most of the default grace period. It must take its buckets back.
func longFreeze(r *round) {
	r.addSilent()
	before, _ := r.status()
	r.steadily(func() {
		r.fault("freeze gw2")
		time.Sleep(servedAgain)
		r.expectStates("C8", "down", "gw2")
		time.Sleep(r.record.absences[0].from + 55*sec - now())
		r.fault("thaw gw2")
		r.awaitRetries()
	})
	after, _ := r.status()
	r.expect("F8", after["gw2"].State == "serving" && after["gw2"].Buckets == before["gw2"].Buckets, "gw2 had %d buckets, and is now %+v", before["gw2"].Buckets, after["gw2"])
}

// graceEnds leaves a gateway off for good, and drains another meanwhile.
func graceEnds(r *round) {
	r.addSilent()
	r.expect("C18", r.relay("dead gw2").exit == 1, "dead did not refuse a gateway that is heard")
	r.steadily(func() {
		loss := r.lose("gw2", "kill")
		time.Sleep(4 * sec)
		r.expect("F9", r.powerOff("gw1", ""), "a drain failed beside a dead gateway")
		time.Sleep(loss.from + r.grace() - now())
		r.awaitResets("gw2")
	})
}

// unconfirmed kills a gateway while front3's daemon cannot confirm that. Its kernel must do so.
func unconfirmed(fault, repair string) func(*round) {
	return func(r *round) {
		r.fault(fault)
		loss := r.lose("gw2", "kill")
		time.Sleep(loss.from + r.grace() - now())
		r.awaitResets("gw2")
		r.fault(repair)
		r.patch(func() {})
	}
}

// manyUnheard has two gateways outstay the grace period. One returns, and then the other's timer starts afresh.
func manyUnheard(r *round) {
	r.addSilent()
	r.steadily(func() {
		r.fault("freeze gw1 & freeze gw2") // together, which a slow kill could not promise
		r.lose("gw2", "kill")
		r.record.unproven[0].to = forever
		time.Sleep(20 * sec)
		r.expectProblem("relay dead")
		r.record.unproven[0].to = now() + r.grace()
		r.fault("thaw gw1")
		time.Sleep(r.grace())
		r.awaitResets("gw2")
		r.awaitRetries()
	})
}

// away keeps a gateway frozen until it has successors, and they have some of its new clients.
func (r *round) away(gateway string) {
	r.fault("freeze " + gateway)
	time.Sleep(9 * sec)
	r.addSilent()
	r.join(100, habits[0])
	time.Sleep(sec)
}

// returnAlone has a gateway with successors return when every daemon has gone.
func returnAlone(r *round) {
	r.away("gw1")
	r.steadily(func() {
		r.each("kill-agent", "gateway", "front", "store")
		r.fault("thaw gw1")
		r.awaitRetries()
	})
	r.each("restart-agent", "store", "front", "gateway")
	r.patch(func() {})
}

// returnToEmpty wipes the store while a gateway has successors.
func returnToEmpty(r *round) {
	r.away("gw1")
	r.steadily(func() {
		r.fault("kill store1, restart store1 --wipe")
		time.Sleep(3 * sec)
		r.fault("thaw gw1")
		r.awaitRetries()
	})
	r.patch(func() {})
}

// returnAndDrain drains a gateway the moment it returns, and then successors the moment their predecessor does.
func returnAndDrain(r *round) {
	r.away("gw1")
	r.expect("D1", r.drain("gw1", "").exit == 1, "the drain of a frozen gateway did not exit 1")
	r.fault("thaw gw1")
	r.persist("C3", "drain gw1", func() bool { return r.powerOff("gw1", "") })
	r.awaitRetries()
	r.away("gw2")
	r.fault("kill-agent gw2, thaw gw2")
	r.steadily(func() {
		r.persist("C3", "drain gw3", func() bool { return r.powerOff("gw3", "") })
		r.awaitRetries()
	})
	r.fault("restart-agent gw2")
	r.persist("C3", "drain gw4", func() bool { return r.powerOff("gw4", "") })
}

// successorsFail drains one successor and reboots another, all within the grace period.
func successorsFail(r *round) {
	r.away("gw1")
	r.steadily(func() {
		r.expect("F9", r.powerOff("gw2", ""), "the drain of a successor failed")
		r.lose("gw3", "kill")
		r.fault("restart gw3, kill-agent gw4, restart-agent gw4, thaw gw1")
		r.awaitRetries()
	})
	r.patch(func() {})
}

// twoOwnersReturn freezes a gateway and then one of its successors. Both return when the store has gone.
func twoOwnersReturn(r *round) {
	r.away("gw1")
	r.away("gw2")
	r.steadily(func() {
		r.fault("kill store1, thaw gw1 & thaw gw2")
		r.awaitRetries()
	})
	r.fault("restart store1")
}

// poorSuccessors freezes a gateway when only one other has an agent that works.
func poorSuccessors(r *round) {
	r.steadily(func() {
		r.fault("kill-agent gw2 & cut gw3 store1, freeze gw1")
		time.Sleep(servedAgain + 8*sec)
		r.fault("thaw gw1")
		r.awaitRetries()
	})
	r.fault("restart-agent gw2 & heal gw3 store1")
	r.patch(func() {})
}

// rackDies takes a gateway, a front and a store at one blow. One of the three racks has the stores' leader.
func rackDies(n string) func(*round) {
	return func(r *round) {
		r.steadily(func() {
			var rack sync.WaitGroup
			rack.Go(func() { r.fault("kill front" + n + " & kill store" + n) })
			r.lose("gw"+n, "kill")
			rack.Wait()
			time.Sleep(servedAgain + 4*sec)
			r.fault("restart store" + n + " & restart front" + n + " & restart gw" + n)
		})
	}
}

// shutWindows freezes a target before the clients that it has just taken have answered it. Many have shut their windows.
func shutWindows(r *round) {
	r.join(100, habit{kind: "deaf", port: echoPort, nap: 60 * sec, nearby: true, talk: (*client).echo})
	time.Sleep(2 * sec)
	r.fault("cut gw2 client1")
	r.expect("D1", r.drain("gw1", "--to gw2").exit == 0, "drain gw1 failed")
	r.suffer(outage{"freeze gw2", "thaw gw2", servedAgain})
}
