package chaos

import (
	"slices"
	"strings"
	"time"

	"github.com/tidewater/relay/server/lab"
)

const (
	// settling is time for a node that has been mended to renew its lease or catch up.
	settling = time.Second
	// declaring is time to act on the proof of a death.
	declaring = 10 * time.Second
	// timingOut is for the end of a grace period, from which a death takes about 10 s.
	timingOut = 13 * time.Second
	// reconnecting is time for the daemons to find a store that answers, after one member has failed or come back.
	reconnecting = 4 * time.Second
)

// An outage is what one fault did to one node.
type outage struct {
	cause      string
	node, role string
	from, to   time.Duration
	effect     effect
	cutFrom    lab.NodeStatus // if the effect is only between these two
	onePort    bool           // it is a filter that spares the ports between the store's members
}

func (f fault) outages(status lab.Status, from, mended time.Time) (all []outage) {
	if f.effect == harmless {
		return nil
	}
	onePort := strings.HasSuffix(f.name, "filter") && filtered[f.variant%len(filtered)] != ""
	add := func(n, cutFrom lab.NodeStatus) {
		all = append(all, outage{f.name, n.Name, n.Role, sinceEpoch(from), sinceEpoch(mended) + settling, f.effect, cutFrom, onePort})
	}
	for _, n := range f.nodes {
		if f.peer == "" {
			add(n, lab.NodeStatus{})
		} else {
			add(n, status.Node(f.peer))
			add(status.Node(f.peer), n)
		}
	}
	return all
}

func (o outage) overlaps(from, to time.Duration) bool { return o.from <= to && o.to >= from }

// isAmong reports whether o concerns only nodes of the roles.
func (o outage) isAmong(roles ...string) bool {
	return slices.Contains(roles, o.role) && (o.cutFrom.Name == "" || slices.Contains(roles, o.cutFrom.Role))
}

func (l log) anyOutage(matches func(outage) bool) bool {
	return slices.ContainsFunc(l.outages, matches)
}

// isSevered reports whether a fault stood in the way of packets between a node and any of peers.
func (l log) isSevered(when time.Duration, node string, peers ...string) bool {
	return l.anyOutage(func(o outage) bool {
		return o.node == node && o.overlaps(when, when) && o.effect >= dark && (o.cutFrom.Name == "" || slices.Contains(peers, o.cutFrom.Name))
	})
}

// isUninformed reports whether a fault kept a node's daemon from reading the store.
// Then a front's table may be stale, and a gateway has no right to reset anybody.
func (l log) isUninformed(when time.Duration, node string) bool {
	return l.storeIsOut(when) || l.anyOutage(func(o outage) bool { return o.node == node && o.overlaps(when-reconnecting, when) && o.hidesTheStore() })
}

func (o outage) killsTheDaemon() bool {
	return strings.Contains(o.cause, "kill-agent") || o.cause == "expire-cert"
}

func (o outage) cutsThePower() bool {
	return o.effect >= dark && (strings.Contains(o.cause, "kill-") || strings.HasPrefix(o.cause, "wipe-"))
}

func (o outage) hidesTheStore() bool { return o.cutFrom.Name == "" || o.cutFrom.Role == store }

// storeIsOut reports whether two members had a fault, or one had only just been struck.
func (l log) storeIsOut(when time.Duration) bool {
	out := map[string]bool{}
	for _, o := range l.outages {
		if o.to = l.votesAgain(o); o.isAmong(store) && o.overlaps(when-reconnecting, when) {
			if out[o.node] = true; len(out) > 1 || when < o.from+reconnecting {
				return true
			}
		}
	}
	return false
}

// votesAgain returns when a fault is over for a member of the store. One that
// was restarted waits until no other is out, as store.md says.
func (l log) votesAgain(o outage) time.Duration {
	if o.role != store || !o.killsTheDaemon() && !o.cutsThePower() {
		return o.to
	}
	for end := o.to; ; {
		i := slices.IndexFunc(l.outages, func(other outage) bool {
			return other.from <= end && other.keepsWaiting(o) > end
		})
		if i < 0 {
			return end
		}
		end = l.outages[i].keepsWaiting(o)
	}
}

// keepsWaiting returns until when o can keep a restarted member from voting. Two
// members that are cut from each other both answer it, and only delay an election.
func (o outage) keepsWaiting(restart outage) time.Duration {
	const electing = 4 * time.Second
	switch {
	case o.node == restart.node || o.cutFrom.Name == restart.node || !o.isAmong(store) || o.onePort:
		return 0
	case o.cutFrom.Name != "":
		return min(o.to, restart.to+electing)
	}
	return o.to
}

// outlasting returns when something that needs that long undisturbed, from a time, must be over.
func (l log) outlasting(from, needs time.Duration, disturbs func(outage) bool) time.Duration {
	for until := from + needs; ; {
		i := slices.IndexFunc(l.outages, func(o outage) bool { return o.from <= until && o.to+needs > until && disturbs(o) })
		if i < 0 {
			return until
		}
		until = l.outages[i].to + needs
	}
}

// wasUnheard is for [capture.Expectations]. A gateway that is cut from one front is unheard if no other has a daemon.
func (e evidence) wasUnheard(name string, from, to time.Duration) bool {
	wasDark := func(node string) bool {
		return e.anyOutage(func(o outage) bool {
			return o.node == node && o.overlaps(from, to) && o.effect == dark && (o.cutFrom.Name == "" || o.role == gateway && o.cutFrom.Role == front)
		})
	}
	return wasDark(name) || !slices.ContainsFunc(e.lab.Role(front), func(f lab.NodeStatus) bool { return !wasDark(f.Name) })
}
