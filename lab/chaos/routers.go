package chaos

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidewater/relay/server/lab"
)

const router = "router"

// routerKinds join the others in a lab with BGP routers. None may cost a connection.
var routerKinds = []kind{
	{"kill-router", 4, oneOf(router), itsPeers, dark, upTo(5 * time.Second), reboot()},
	{"freeze-router", 3, oneOf(router), itsPeers, dark, upTo(5 * time.Second), freeze},
	{"partition", 4, aFrontAndAGateway, alone, dark, withinGrace, partition},
	{"long-partition", 1, aFrontAndAGateway, alone, dark, pastGrace, partition},
}

// RouterKinds returns their names.
func RouterKinds() []string { return namesOf(routerKinds) }

func aFrontAndAGateway(random *rand.Rand, status lab.Status) []lab.NodeStatus {
	return []lab.NodeStatus{pick(random, status.Role(front)), pick(random, status.Role(gateway))}
}

// partition leaves its victims each other, the routers and the clients. So a
// front with an old table goes on feeding a gateway that the fleet cannot hear.
func partition(ctx context.Context, r *run, f fault, n lab.NodeStatus) (mend, error) {
	rest := slices.DeleteFunc(names(every(gateway, front, store)(nil, r.lab)), func(other string) bool { return slices.Contains(names(f.nodes), other) })
	return func() error { return r.heal(ctx, n.Name) }, r.cut(ctx, n.Name, rest...)
}

// converging is time for BGP to come back: the lab's sessions wait up to 5 s after an error.
const converging = 6 * time.Second

// hadNoRoute reports whether faults had taken every front, or every router. A client that is connecting may be told so.
// They must have been out at once. Or, since BGP is slow to return and stops with its host's processes, the trail must show it.
func (e evidence) hadNoRoute(when time.Duration) bool {
	since := when
	if e.Fleet.Routers > 0 {
		since -= converging
	}
	atOnce := e.anyOutage(func(o outage) bool {
		last := max(o.from, since) // to be struck
		return o.overlaps(since, when) && e.lostEveryRoute(dark, last, last)
	})
	return atOnce || e.Fleet.Routers > 0 && e.lostEveryRoute(stopped, since, when) && e.frontsFellSilent(when-settling, when+settling) &&
		!e.aFrontWasBack(since, when)
}

// aFrontWasBack reports whether a front had steered since its last fault, with every router sound. Then BGP had returned, and explains no later silence.
func (e evidence) aFrontWasBack(since, when time.Duration) bool {
	if e.anyOutage(func(o outage) bool { return o.role == router && o.overlaps(since, when) }) {
		return false
	}
	return slices.ContainsFunc(e.lab.Role(front), func(f lab.NodeStatus) bool {
		times := e.steeredBy[f.Name]
		before, _ := slices.BinarySearch(times, when-settling)
		return before > 0 && times[before-1] > since &&
			!e.anyOutage(func(o outage) bool { return o.node == f.Name && o.overlaps(times[before-1], when) })
	})
}

func (e evidence) lostEveryRoute(least effect, from, to time.Duration) bool {
	lostEvery := func(nodes []lab.NodeStatus) bool {
		return len(nodes) > 0 && !slices.ContainsFunc(nodes, func(n lab.NodeStatus) bool {
			return !e.anyOutage(func(o outage) bool {
				return o.node == n.Name && o.effect >= least && (o.cutFrom.Name == "" || o.cutFrom.Role == router && n.Role == front) && o.overlaps(from, to)
			})
		})
	}
	return lostEvery(e.lab.Role(front)) || lostEvery(e.lab.Role(router))
}

// frontsFellSilent reports whether there was a moment between two times in which no front passed on anybody's packet.
func (e evidence) frontsFellSilent(from, to time.Duration) bool {
	next, _ := slices.BinarySearch(e.steered, from)
	for ; next < len(e.steered) && e.steered[next] < to; next++ {
		if e.steered[next]-from > noticeable {
			return true
		}
		from = e.steered[next]
	}
	return to-from > noticeable
}

// findSteered returns when the fronts passed packets on, in order: all together, and each by itself.
func (e evidence) findSteered() (all []time.Duration, by map[string][]time.Duration) {
	by = map[string][]time.Duration{}
	for _, f := range e.lab.Role(front) {
		var times []time.Duration
		for _, hops := range e.hops {
			for _, h := range hops {
				if h.From == f.Addrs[0].As4() {
					times = append(times, h.Time)
				}
			}
		}
		slices.Sort(times)
		all, by[f.Name] = append(all, times...), times
	}
	slices.Sort(all)
	return all, by
}
