// Package sim runs a small fleet in simulated time, with every choice drawn
// from one seed, and checks Relay's promises at each step.
//
// The code under test is real: handoff.Node and handoff.Recover, failover's Member,
// Planner, Detector and Verdicts, steering.Merge, and placement's Spread and Census. All
// around it is a model, each file after the code or document that it stands for:
//
//	client.go ─> network.go ─> gate.go, lease.go ─> kernel.go ─> worker.go
//	                ^             ^                     ^            │ link.go
//	   front.go, detector.go      └───── agent.go, sockets.go ───────┘
//	                ^                           ^
//	store.go, requests.go, plans.go <── member.go, planner.go, operator.go
//
// A run has three parts. First things break while buckets move: weather.go says
// which, from faults.go and outages.go. That lasts a second or so, or half a minute
// in a run that is long enough for failover. Then all is healed, and the fleet must
// come to rest with its connections still open (settle.go). Then the clients finish,
// and nothing may be left.
//
// check.go has the invariants. blame.go says which connections a death may cost,
// deaths.go when there may be a death, and table.go how long clients may wait.
//
// To replay a seed with its trace:
//
//	go test ./lab/sim -run TestSchedules -seed 123
package sim
