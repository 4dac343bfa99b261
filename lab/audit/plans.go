package main

import (
	"sync"
	"time"
)

// A plan is a lab's shape and what is done to it.
type plan struct {
	name, flags string
	script      func(*round)
	still       bool // no client comes or goes, so that counts are exact
	empty       bool // there are no clients but those that the script brings
	long        bool // it takes about two minutes, so it starts first

	rollsFronts    bool // its rolls take in the fronts too
	probesLegs     bool // the edge's backend sends a keepalive on each idle leg every second
	outwaitsADeath bool // its drain may have to wait until a gateway is declared dead

	handshakeLife time.Duration // for which its drain may wait besides
}

const (
	oneStore    = "--stores 1 --steering-skew 100ms"
	threeStores = "--stores 3 --steering-skew 500ms"
	routed      = threeStores + " --routers 4"
	sec         = time.Second
)

// A plan's place in the list is part of its seed, so new ones go last.
var plans = []plan{
	{name: "cuts", flags: threeStores, script: inDrains(
		outage{"cut gw1 gw2", "heal gw1 gw2", 3 * sec},
		outage{"cut gw1 front1, cut gw2 front2", "heal gw1 front1, heal gw2 front2", 3 * sec},
		outage{"cut gw1 store1, cut gw1 store2, cut gw1 store3", "heal gw1", 5 * sec},
		outage{"cut gw2 front1, cut gw2 front2, cut gw2 front3", "heal gw2", 6 * sec},
		outage{"cut gw2", "heal gw2", 2 * sec},
		outage{"cut gw1 client1", "heal gw1 client1", 2 * sec})},
	{name: "gateways", flags: oneStore, script: inDrains(
		outage{"kill-agent gw1", "restart-agent gw1", 2 * sec},
		outage{"kill-agent gw2", "restart-agent gw2", 6 * sec},
		outage{"pause gw1", "resume gw1", 2 * sec},
		outage{"pause gw3", "resume gw3", 9 * sec},
		outage{fault: "restart-workers gw1"},
		outage{fault: "restart-workers gw2"})},
	{name: "fronts", flags: threeStores, script: inDrains(
		outage{"kill front1", "restart front1", 3 * sec},
		outage{"kill-agent front2", "restart-agent front2", 5 * sec},
		outage{"pause front3", "resume front3", 5 * sec},
		outage{"cut front1", "heal front1", 4 * sec},
		outage{"cut front2 store1, cut front2 store2, cut front2 store3", "heal front2", 5 * sec},
		outage{"kill front2", "restart front2 --wipe", sec})},
	{name: "three-stores", flags: threeStores, script: inDrains(
		outage{"kill store1", "restart store1", 2 * sec},
		outage{"kill store2", "restart store2 --wipe", sec},
		outage{"pause store1, pause store3", "resume store1, resume store3", 5 * sec},
		outage{"cut store3", "heal store3", 3 * sec},
		outage{"kill-agent store1", "restart-agent store1", sec})},
	{name: "one-store", flags: oneStore, script: inDrains(
		outage{"kill store1", "restart store1", 6 * sec},
		outage{"pause store1", "resume store1", 5 * sec},
		outage{"cut store1", "heal store1", 3 * sec},
		outage{"kill-agent store1", "restart-agent store1", sec},
		outage{"kill store1", "restart store1 --wipe", sec})},
	{name: "several-at-once", flags: oneStore, script: inDrains(
		outage{"kill store1, kill-agent gw1, kill-agent gw2", "restart store1, restart-agent gw2, restart-agent gw1", 5 * sec},
		outage{"kill-agent front1, kill-agent front2, kill-agent front3", "restart-agent front1, restart-agent front2, restart-agent front3", 4 * sec},
		outage{"cut front1 store1, cut gw1 gw2, pause gw3", "resume gw3, heal gw1 gw2, heal front1", 4 * sec},
		outage{"kill store1, kill-agent gw2, kill front1", "restart store1 --wipe, restart-agent gw2, restart front1", sec})},
	{name: "all-stores", flags: threeStores, script: allStores},
	{name: "long-skew", flags: "--stores 1 --steering-skew 3s", script: inDrains(
		outage{"pause front1", "resume front1", 8 * sec},
		outage{"kill-agent gw1 & kill-agent front2", "restart-agent gw1 & restart-agent front2", sec})},
	{name: "two-die", flags: threeStores, script: twoDie},
	{name: "agent-crashes", flags: oneStore, script: agentCrashes},
	{name: "patching", flags: threeStores, script: patching},
	{name: "commands", flags: "--stores 1", script: commands, still: true},
	{name: "target-dies", long: true, flags: threeStores, script: targetDies},
	{name: "source-dies", flags: oneStore, script: sourceDies},
	{name: "isolated", flags: threeStores + " --grace 3s", script: isolated},
	{name: "quick-reboot", flags: oneStore, script: quickReboot},
	{name: "worker-dies", flags: oneStore, script: workerDies},
	{name: "roll-faults", flags: threeStores, script: rollUnder(
		outage{"kill store1", "restart store1", 2 * sec},
		outage{"kill-agent gw1", "restart-agent gw1", sec},
		outage{"kill front1", "restart front1", 2 * sec},
		outage{"pause gw2", "resume gw2", 2 * sec},
		outage{"cut gw3 gw4", "heal gw3 gw4", 2 * sec},
		outage{"kill-agent gw4", "restart-agent gw4", sec},
		outage{"pause front2", "resume front2", 4 * sec},
		outage{fault: "restart-workers gw3"})},
	{name: "roll-one-store", flags: oneStore, script: rollUnder(
		outage{"kill store1", "restart store1 --wipe", sec},
		outage{"kill-agent gw2", "restart-agent gw2", sec},
		outage{"pause store1", "resume store1", 5 * sec},
		outage{"cut gw1", "heal gw1", 2 * sec},
		outage{"kill store1", "restart store1", 3 * sec})},
	{name: "paused-worker", flags: oneStore, script: pausedWorker, still: true},
	{name: "roll", flags: threeStores, script: rolls},
	{name: "roll-stops", flags: oneStore, script: rollStops},
	{name: "roll-death", flags: threeStores, script: rollDeath},
	{name: "stragglers", flags: threeStores + " --grace 3s", script: stragglers, still: true},
	{name: "overload", flags: oneStore, script: overload},
	{name: "removal", flags: threeStores, script: removal},
	{name: "old-disks", flags: threeStores, script: oldDisks},
	{name: "balancing", flags: oneStore, script: balancing},
	{name: "new-authority", flags: threeStores, script: newAuthority},
	{name: "slow-handshakes", flags: oneStore, script: slowHandshakes},
	{name: "controls", flags: oneStore, script: controls, still: true},
	{name: "restarts", flags: oneStore, script: restarts},
	{name: "worker-crashes", flags: oneStore, script: workerCrashes},
	{name: "old-clients", flags: oneStore, script: oldClients},
	{name: "full-link", flags: oneStore, script: fullLink},
	{name: "overloaded-link", flags: oneStore, script: overloadedLink},
	{name: "stale-front", flags: oneStore, script: staleFront},
	{name: "front-drains", flags: oneStore, script: frontDrains},
	{name: "front-drains-bgp", flags: oneStore + " --routers 2", script: frontDrains},
	{name: "front-drains-vrrp", flags: oneStore + " --keepalived", script: frontDrains},
	{name: "whole-hosts-bgp", long: true, flags: "--fronts 0 --stores 0 --routers 2", script: wholeHosts},
	{name: "whole-hosts-vrrp", long: true, flags: "--fronts 0 --stores 0 --keepalived", script: wholeHosts},
	{name: "grace-ends", flags: oneStore + " --grace 10s", script: graceEnds},
	{name: "unconfirmed", flags: oneStore + " --grace 3s", script: unconfirmed("cut front3 store1", "heal front3")},
	{name: "many-unheard", flags: threeStores + " --grace 3s", script: manyUnheard},
	{name: "return-alone", flags: oneStore, script: returnAlone},
	{name: "return-to-empty", flags: oneStore, script: returnToEmpty},
	{name: "return-and-drain", long: true, flags: oneStore, script: returnAndDrain},
	{name: "successors-fail", flags: oneStore, script: successorsFail},
	{name: "two-owners-return", flags: oneStore, script: twoOwnersReturn},
	{name: "standby-front", flags: oneStore, script: standbyFront},
	{name: "one-way", flags: oneStore + " --grace 3s", script: oneWay("front")},
	{name: "one-way-all", flags: oneStore + " --grace 3s", script: oneWay("front", "store")},
	{name: "quiet-return", flags: oneStore, script: quietReturn, empty: true},
	{name: "port-reuse", flags: oneStore, script: portReuse},
	{name: "poor-successors", flags: oneStore, script: poorSuccessors},
	{name: "rack1-dies", flags: threeStores, script: rackDies("1")},
	{name: "rack2-dies", flags: threeStores, script: rackDies("2")},
	{name: "rack3-dies", flags: threeStores, script: rackDies("3")},
	{name: "shut-windows", flags: oneStore, script: shutWindows},
	{name: "long-freeze", long: true, flags: threeStores, script: longFreeze},
	{name: "idle-fleet", long: true, flags: oneStore, script: idleFleet, empty: true},
	{name: "no-daemons", long: true, flags: threeStores, script: noDaemons},
	{name: "hostile", long: true, flags: threeStores, script: hostile},
	{name: "freezes", long: true, flags: oneStore, script: inDrains(
		outage{"freeze gw1", "thaw gw1", 9 * sec},
		outage{"freeze gw2", "thaw gw2", 9 * sec},
		outage{"freeze front1", "thaw front1", 5 * sec},
		outage{"freeze gw1 & freeze gw3", "thaw gw1 & thaw gw3", 8 * sec},
		outage{"filter gw2", "unfilter gw2", 6 * sec},
		outage{"freeze gw1 & freeze store1", "thaw gw1 & thaw store1", 8 * sec})},
	{name: "proxy-patching", flags: threeStores + " --proxy", script: patching},
	{name: "proxy-agents", flags: oneStore + " --proxy", script: agentCrashes},
	{name: "proxy-outages", flags: oneStore + " --proxy", script: proxyOutages},
	{name: "proxy-deaths", flags: threeStores + " --proxy", script: twoDie},
	{name: "proxy-backend", flags: oneStore + " --proxy", script: backendFails},
	{name: "proxy-crashes", flags: oneStore + " --proxy", script: workerCrashes},
	{name: "bursts", flags: oneStore, script: bursts},
	{name: "listeners", flags: oneStore, script: listeners},
	{name: "lost-vips", flags: oneStore, script: lostVIPs},
	{name: "unconfirmed-no-daemon", flags: oneStore + " --grace 3s", script: unconfirmed("kill-agent front3", "restart-agent front3")},
	{name: "target-dies-in-handoff", long: true, flags: threeStores, script: targetDiesInAHandoff, outwaitsADeath: true},
	{name: "fleet-roll", long: true, flags: routed, script: fleetRoll, rollsFronts: true},
	{name: "fleet-roll-power", long: true, flags: routed, script: fleetRollUnder(powerLosses), rollsFronts: true},
	{name: "fleet-roll-cuts", long: true, flags: routed, script: fleetRollUnder(partitions), rollsFronts: true},
	{name: "proxy-last-words", flags: oneStore + " --proxy", script: lastWords},
	{name: "proxy-log-crashes", flags: oneStore + " --proxy", script: logCrashes},
	{name: "proxy-tricks", flags: oneStore + " --proxy", script: proxyTricks},
	{name: "strangers", flags: oneStore, script: strangers},
	{name: "syn-flood", flags: oneStore, script: synFlood},
	{name: "firewall-reloads", flags: oneStore, script: firewallReloads},
	{name: "front-loses-programs", flags: oneStore + " --keepalived", script: frontLosesPrograms},
	{name: "sick-target", flags: oneStore, script: sickTarget},
	{name: "no-workers", flags: oneStore, script: noWorkers, still: true},
	{name: "forged-checks", flags: oneStore, script: forgedChecks},
	{name: "forged-acks", flags: oneStore + " --grace 10s", script: forgedACKs},
	{name: "forged-tunnels", flags: oneStore, script: forgedTunnels},
	{name: "closed-ports", flags: oneStore + " --keepalived", script: closedPorts},
	{name: "flood-forgets", flags: oneStore, script: func(r *round) { floodForgets(r) }, still: true},
	{name: "flood-forgets-limited", flags: oneStore, script: func(r *round) { floodForgets(r, aLimit) }, still: true},
	{name: "flood-holds-back", flags: oneStore, script: floodHoldsBack, still: true},
	{name: "user-takes-a-port", flags: oneStore, script: userTakesAPort, still: true},
	{name: "user-lingers", flags: oneStore, script: hostileUser("lingerer")},
	{name: "user-squats", flags: oneStore, script: hostileUser("squatter")},
	{name: "user-reshapes", flags: oneStore, script: hostileUser("reshaper")},
	{name: "library", flags: oneStore, script: library},
	{name: "library-stubborn", flags: oneStore, script: stubborn, still: true},
	{name: "library-careless", flags: oneStore, script: careless},
	{name: "crashed-writers", flags: oneStore, script: crashedWriters},
	{name: "library-rejected", flags: oneStore, script: rejected, still: true},
	{name: "prying", flags: oneStore, script: prying},
	{name: "options", flags: oneStore, script: options, still: true},
	{name: "edge-patching", flags: threeStores + " --edge", script: patching},
	{name: "edge-agents", flags: oneStore + " --edge", script: agentCrashes},
	{name: "edge-outages", flags: oneStore + " --edge", script: inDrains(
		outage{"cut gw1 gw2", "heal gw1 gw2", 3 * sec},
		outage{"pause gw3", "resume gw3", 5 * sec},
		outage{"kill front1", "restart front1", 3 * sec},
		outage{"kill store1", "restart store1 --wipe", sec},
		outage{"freeze gw2", "thaw gw2", 9 * sec},
		outage{fault: "restart-workers gw1"})},
	{name: "edge-deaths", flags: threeStores + " --edge", script: twoDie},
	{name: "edge-crashes", flags: oneStore + " --edge", script: workerCrashes},
	{name: "edge-return", flags: oneStore + " --edge", script: twoOwnersReturn},
	{name: "deadlines", long: true, flags: oneStore, script: deadlines},
	{name: "deadlines-missed", flags: oneStore, script: missedDeadlines},
	{name: "eviction", flags: oneStore, script: evictions},
	{name: "many-hosts", long: true, flags: threeStores + " --gateways 6 --zones 3", script: manyHosts},
	{name: "notice", flags: threeStores + " --grace 5s", script: crashInABurst},
	{name: "notice-whole-hosts", flags: "--gateways 3 --fronts 0 --stores 0 --keepalived --grace 5s", script: crashInABurst},
	{name: "notice-zone", flags: threeStores + " --gateways 6 --zones 3 --grace 5s", script: zoneDies},
	{name: "edge-deadlines", long: true, flags: oneStore + " --edge", script: deadlines, probesLegs: true},
	{name: "edge-notice", flags: threeStores + " --edge --grace 5s", script: crashInABurst, probesLegs: true},
}

// patching reboots every gateway in turn, then drains all four at once.
func patching(r *round) {
	r.startFlood()
	for i, g := range gateways {
		from := now()
		if !r.powerOff(g, "") {
			r.expect("D1", false, "drain %s failed in a healthy fleet", g)
			continue
		}
		time.Sleep(sec)
		r.record.calm = append(r.record.calm, span{g, from, now()})
		r.fault("restart " + g + []string{"", " --wipe"}[i%2])
		time.Sleep(sec)
		states, _ := r.status()
		r.expect("D3", states[g].State == "drained" && states[g].Connections == 0, "after its reboot: %+v", states[g])
		r.undrain(g)
		r.rebalance()
	}
	var drains sync.WaitGroup
	for _, g := range gateways {
		drains.Go(func() { r.powerOff(g, "") })
	}
	drains.Wait()
	time.Sleep(5 * sec)
}

// agentCrashes kills and pauses agents as often as it can, to land in every phase of a handoff.
func agentCrashes(r *round) {
	r.startFlood()
	r.shuffle(func() {
		for range 40 {
			g := gateways[r.rand.IntN(len(gateways))]
			o := outage{"kill-agent " + g, "restart-agent " + g, upTo(r.rand, 300*time.Millisecond)}
			if r.rand.IntN(3) == 0 {
				o.fault, o.repair = "pause "+g, "resume "+g
			}
			r.suffer(o)
			time.Sleep(upTo(r.rand, 500*time.Millisecond))
		}
	})
	r.patch(func() {})
}

// allStores loses every store at once, last of all with their disks and while a drained gateway is off.
func allStores(r *round) {
	const kill = "kill store1 & kill store2 & kill store3"
	const wipe = "restart store1 --wipe & restart store2 --wipe & restart store3 --wipe"
	r.patch(func() { r.suffer(outage{kill, "restart store1 & restart store2 & restart store3", 2 * sec}) })
	r.shuffle(func() { r.suffer(outage{kill, wipe, sec}) })
	r.persist("C3", "drain gw4", func() bool { return r.powerOff("gw4", "") })
	r.suffer(outage{kill, wipe, sec})
	r.fault("restart gw4")
	time.Sleep(3 * sec)
	states, _ := r.status()
	r.expect("D3", states["gw4"].State == "drained", "after its reboot, with the stores wiped: %+v", states["gw4"])
	r.undrain("gw4")
	r.patch(func() {})
}

// twoDie kills two gateways and a store while all gateways are both source and target.
func twoDie(r *round) {
	r.shuffle(func() {
		var deaths sync.WaitGroup
		deaths.Go(func() { r.lose("gw2", "kill") })
		deaths.Go(func() { r.lose("gw3", "kill") })
		r.fault("kill store1")
		deaths.Wait()
	})
	r.mourn("gw2")
	r.mourn("gw3")
	r.patch(func() {})
}

func sourceDies(r *round) {
	var drain sync.WaitGroup
	drain.Go(func() {
		r.expect("D1", r.drain("gw1", "--within 4s").exit == 1, "the drain of a dying gateway did not exit 1")
	})
	time.Sleep(500*time.Millisecond + upTo(r.rand, sec))
	r.lose("gw1", "kill")
	drain.Wait()
	r.mourn("gw1")
}

// mourn leaves a gateway off for longer than its successors may take, and then brings it back.
func (r *round) mourn(gateway string) {
	time.Sleep(r.record.losses[0].to + servedAgain + 3*sec - now())
	states, _ := r.status()
	r.expect("C8", states[gateway].State == "down", "18 s after its death: %+v", states[gateway])
	r.fault("restart " + gateway)
	r.undrain(gateway)
	r.rebalance()
}

// isolated has the fleet declare dead a gateway that is still running, and then lets it speak again.
func isolated(r *round) {
	r.shuffle(func() { r.lose("gw2", "cut") })
	time.Sleep(r.record.losses[0].to + r.grace() + 15*sec - now())
	r.fault("pause gw2, heal gw2")
	time.Sleep(2 * sec)
	r.fault("resume gw2")
	r.undrain("gw2")
	r.rebalance()
	r.patch(func() {})
}

// quickReboot brings a gateway back before the fleet has missed it.
func quickReboot(r *round) {
	r.shuffle(func() {
		r.lose("gw3", "kill")
		r.fault("restart gw3")
	})
	r.undrain("gw3")
	r.rebalance()
	r.patch(func() {})
}

func workerDies(r *round) {
	r.patch(func() { r.lose("gw1", "kill-worker") })
}
