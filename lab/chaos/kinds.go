package chaos

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidewater/relay/server/lab"
)

// A kind is one way to break the fleet and mend it again.
type kind struct {
	name    string
	weight  int
	victims choice
	scope   scope
	effect  effect
	lasts   span
	strike  strike
}

// A scope is what a fault needs to itself, besides its victims.
type scope int

const (
	alone    scope = iota
	aPeer          // any other node, which is its argument
	itsPeers       // the others of its role, which stay sound
	theFleet       // nothing else may fail or be operated meanwhile
)

// An effect is what a fault can do to a client's packet at its victims.
type effect int

const (
	harmless  effect = iota
	unmanaged        // packets pass, but the daemon cannot do its work
	stopped          // nor can some or all of the workers
	dark             // packets are lost too
	amnesiac         // and so are the store's contents
)

// A span gives the least and the most that a fault lasts. Short times are the likeliest.
type span func(grace time.Duration) (least, most time.Duration)

const instant = 10 * time.Millisecond

func upTo(most time.Duration) span {
	return func(time.Duration) (_, _ time.Duration) { return instant, most }
}

// oneToThreeSeconds gives TCP's timers time to fire.
func oneToThreeSeconds(time.Duration) (least, most time.Duration) {
	return time.Second, 3 * time.Second
}

// withinGrace starts at about the time that it takes to be missed.
func withinGrace(grace time.Duration) (least, most time.Duration) {
	return min(3*time.Second, grace/2), max(grace-3*time.Second, grace*2/3)
}

// pastGrace leaves time for a gateway to be declared dead, rightly or wrongly.
func pastGrace(grace time.Duration) (least, most time.Duration) {
	return grace + 8*time.Second, grace + 18*time.Second
}

const gateway, front, store = "gateway", "front", "store"

var (
	aGateway = oneOf(gateway)
	aServer  = oneOf(gateway, gateway, front, store)

	killDaemon = toggle("kill-agent", "restart-agent")
	filter     = toggle("filter", "unfilter", filtered...)
	filtered   = []string{"", "tcp/7400", "tcp/2379"}
)

var kinds = ifPossible([]kind{
	{"kill-agent", 24, aServer, alone, unmanaged, upTo(2 * time.Second), killDaemon},
	{"pause", 20, aServer, alone, stopped, upTo(5 * time.Second), toggle("pause", "resume")},
	{"pause-source", 2, aGateway, itsPeers, stopped, oneToThreeSeconds, pauseSource},
	{"cut", 20, aServer, aPeer, dark, upTo(5 * time.Second), cutFromPeer},
	{"cut-off", 6, oneOf(front, store), alone, dark, upTo(5 * time.Second), cutOff},
	{"freeze", 3, oneOf(front, store), alone, dark, upTo(5 * time.Second), freeze},
	{"filter", 4, aServer, alone, unmanaged, upTo(10 * time.Second), filter},
	{"queue", 4, aGateway, alone, dark, upTo(12 * time.Second), queue},
	{"expire-cert", 1, oneOf(gateway, front), alone, unmanaged, upTo(10 * time.Second), expireCertificate},
	{"jump-clock", 2, aServer, alone, harmless, upTo(10 * time.Second), jumpClock},
	{"kill-front", 4, oneOf(front), alone, dark, upTo(3 * time.Second), reboot()},
	{"wipe-front", 2, oneOf(front), alone, dark, upTo(3 * time.Second), reboot("--wipe")},
	{"kill-store", 3, oneOf(store), alone, dark, upTo(3 * time.Second), reboot()},
	{"wipe-store", 1, oneOf(store), itsPeers, dark, upTo(3 * time.Second), reboot("--wipe")},
	{"restart-workers", 6, aGateway, alone, harmless, upTo(instant), restartWorkers},

	// A gateway goes unheard, and must come back with all that it had.
	{"blip-gateway", 5, aGateway, alone, dark, upTo(time.Second), hide(cutOff)},
	{"isolate-gateway", 2, aGateway, alone, dark, withinGrace, hide(cutOff)},
	{"freeze-gateway", 2, aGateway, alone, dark, withinGrace, hide(freeze)},
	{"flap-gateway", 1, aGateway, alone, dark, upTo(7 * time.Second), flap},

	// Only these may cost connections.
	{"kill-worker", 3, aGateway, alone, harmless, upTo(time.Second), killWorker},
	{"kill-gateway", 2, aGateway, alone, dark, upTo(10 * time.Second), reboot()},
	{"wipe-gateway", 1, aGateway, alone, dark, upTo(10 * time.Second), reboot("--wipe")},
	{"declare-dead", 1, aGateway, alone, dark, upTo(5 * time.Second), declareDead},
	{"kill-target", 1, aGateway, theFleet, harmless, upTo(300 * time.Millisecond), killTarget},
	{"kill-rack", 1, aRack, alone, dark, upTo(10 * time.Second), reboot()},
	{"long-kill-gateway", 1, aGateway, alone, dark, pastGrace, reboot()},
	{"long-freeze-gateway", 1, aGateway, alone, dark, pastGrace, hide(freeze)},
	{"bury-gateway", 1, aGateway, itsPeers, dark, upTo(instant), bury},
	{"lose-target", 1, aGateway, theFleet, harmless, upTo(instant), loseTarget},

	// The emptiest gateway cannot serve. One drain must go round it, at no cost to any client.
	{"hung-target", 1, aGateway, theFleet, harmless, upTo(instant), drainBeside(hangWorkers)},
	{"bare-target", 1, aGateway, theFleet, harmless, upTo(instant), drainBeside(killWorkers)},
	{"full-target", 1, aGateway, theFleet, harmless, upTo(instant), drainBeside(fillWorker)},

	// Several nodes at once.
	{"freeze-gateways", 1, several(gateway), alone, dark, withinGrace, hide(freeze)},
	{"kill-agents", 2, several(gateway, front, store), alone, unmanaged, upTo(10 * time.Second), killDaemon},
	{"kill-all-fronts", 1, every(front), alone, dark, upTo(3 * time.Second), reboot()},
	{"kill-all-stores", 1, every(store), alone, dark, upTo(5 * time.Second), reboot()},
	{"wipe-all-stores", 1, every(store), alone, amnesiac, upTo(5 * time.Second), reboot("--wipe")},

	// For longer than any timer.
	{"long-kill-agents", 1, several(gateway, front, store), alone, unmanaged, pastGrace, killDaemon},
	{"long-filter", 1, several(gateway, front, store), alone, unmanaged, pastGrace, filter},

	// An operator takes powers back.
	{"rekey", 3, oneOf(gateway, front), alone, unmanaged, upTo(2 * time.Second), rekey},
	{"remove-gateway", 1, aGateway, alone, dark, upTo(time.Second), removeGateway},
})

// Kinds returns the names of the faults.
func Kinds() []string { return namesOf(kinds) }

func namesOf(kinds []kind) (names []string) {
	for _, k := range kinds {
		names = append(names, k.name)
	}
	return names
}

// A choice picks the nodes that a fault strikes.
type choice func(*rand.Rand, lab.Status) []lab.NodeStatus

func oneOf(roles ...string) choice {
	return func(random *rand.Rand, status lab.Status) []lab.NodeStatus {
		return []lab.NodeStatus{pick(random, status.Role(pick(random, roles)))}
	}
}

func every(roles ...string) choice {
	return func(_ *rand.Rand, status lab.Status) []lab.NodeStatus {
		return slices.DeleteFunc(slices.Clone(status.Nodes), func(n lab.NodeStatus) bool { return !slices.Contains(roles, n.Role) })
	}
}

// several picks from two of the nodes that have the roles to all of them.
func several(roles ...string) choice {
	return func(random *rand.Rand, status lab.Status) []lab.NodeStatus {
		nodes := every(roles...)(random, status)
		random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
		return nodes[:2+random.IntN(len(nodes)-1)]
	}
}

func aRack(random *rand.Rand, status lab.Status) []lab.NodeStatus {
	return []lab.NodeStatus{pick(random, status.Role(gateway)), pick(random, status.Role(front)), pick(random, status.Role(store))}
}
