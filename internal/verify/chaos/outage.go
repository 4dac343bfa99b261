package chaos

import (
	"slices"
	"time"
)

// settling is time for a node that has been mended to renew its lease or catch up.
const settling = time.Second

// An outage is a time in which a node may lose clients' packets.
type outage struct {
	node     string
	from, to time.Duration
}

// outages returns those that a fault caused, if it struck at from and has just been mended.
func (f fault) outages(from time.Time) (outages []outage) {
	nodes := without([]string{f.node.Name, f.peer}, "")
	switch {
	case f.scope == theFleet, f.scope == itsWorkers:
		return nil // a death stands for the first, and workers lose no packet
	case f.scope == itsRole:
		nodes = []string{allStores}
	}
	for _, node := range nodes {
		outages = append(outages, outage{node, sinceEpoch(from), sinceEpoch(time.Now().Add(settling))})
	}
	return outages
}

const allStores = "the store"

// unserved is the time for which a dead host's buckets may have no server. It
// begins again after the store has been down, since nobody is buried meanwhile.
func (l log) unserved(d death) outage {
	o := outage{d.gateway, sinceEpoch(d.from), max(sinceEpoch(d.from)+servedAgain, sinceEpoch(d.mended)+settling)}
	for _, store := range l.outages {
		if store.node == allStores && store.from < o.to && store.to > o.from {
			o.to = max(o.to, store.to+servedAgain)
		}
	}
	return o
}

// isOut reports whether any of nodes could lose packets at some time between from and to.
func (l log) isOut(from, to time.Duration, nodes ...string) bool {
	during := func(o outage) bool { return o.from <= to && o.to >= from && slices.Contains(nodes, o.node) }
	return slices.ContainsFunc(l.outages, during) ||
		slices.ContainsFunc(l.deaths, func(d death) bool { return d.wholeHost && during(l.unserved(d)) })
}
