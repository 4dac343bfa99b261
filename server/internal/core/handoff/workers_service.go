package handoff

import (
	"net/netip"
	"slices"

	"github.com/tidewater/relay/server/internal/core/reason"
)

// A connection goes only to a worker of its own service: one that listens on
// its port and at its VIP, and whose user is that of the worker which it leaves.
// A listener that is bound to the VIP and one at every address are two services, as they are to the kernel.
// But either may take over from a former one.

// demand is what e's group asks of the worker that is to take it. It is no more exact than its own worker was.
func (e *entry) demand() Demand {
	d := Demand{Port: e.service().Port(), Conns: 1}
	if w := e.worker; w != nil {
		d.Conns = w.roomTaken(len(e.group.members))
		k := e.kind()
		if d.User, d.Bound, d.Wildcard = w.user, k.bound, k.wildcard; w.vips != nil {
			d.VIP = e.service().Addr()
		}
	}
	return d
}

func addDemand(demand []Demand, e *entry) []Demand {
	more := e.demand()
	for i, d := range demand {
		if d.Port == more.Port && d.VIP == more.VIP && d.User == more.User && d.Bound == more.Bound && d.Wildcard == more.Wildcard {
			demand[i].Conns += more.Conns
			return demand
		}
	}
	return append(demand, more)
}

// kind takes the demand that announced l.
func (l *loan) kind(demand []Demand) kind {
	k := l.report.kind()
	k.wildcard = l.wildcard
	k.bound = !k.wildcard && slices.ContainsFunc(demand, func(d Demand) bool { return d.Bound && netip.AddrPortFrom(d.VIP, d.Port) == k.service })
	return k
}

func (w *worker) listensAt(vip netip.Addr) bool { return w.vips == nil || slices.Contains(w.vips, vip) }

func (w *worker) meets(d Demand) bool { return w.takes(d.Port) && w.matches(d) }

func (w *worker) matches(d Demand) bool {
	return w.port == d.Port && (!d.VIP.IsValid() || w.listensAt(d.VIP)) && (w.bound || !d.Bound) && (!w.bound || !d.Wildcard) &&
		(d.User == "" || w.user == "" || d.User == w.user)
}

// serves chooses as the kernel does for a new client, unless k says how its worker listens: a listener that is bound to the VIP hides one that is not.
func (n *Node) serves(w *worker, k kind) bool {
	if !w.takes(k.service.Port()) || !w.listensAt(k.service.Addr()) {
		return false
	} else if k.bound || k.wildcard {
		return w.bound == k.bound
	}
	hides := func(o *worker) bool {
		return o.bound && o.port == w.port && !o.retiring && o.listensAt(k.service.Addr())
	}
	return w.bound || !slices.ContainsFunc(n.workers, hides)
}

// mismatch says why none of the workers that take d's port meets it.
func (n *Node) mismatch(d Demand) reason.Reason {
	w := find(n.workers, func(w *worker) bool { return w.takes(d.Port) })
	switch {
	case w == nil || slices.ContainsFunc(n.workers, func(w *worker) bool { return w.meets(d) }):
		return reason.Reason{}
	case d.User != "" && w.user != "" && d.User != w.user:
		return reason.NoWorker.Becausef("its worker for port %d is run by %s, not by %s", d.Port, w.user, d.User)
	case d.Wildcard && w.bound && (!d.VIP.IsValid() || w.listensAt(d.VIP)):
		return reason.NoWorker.Becausef("it has no worker for every address of port %d, but only one for %v", d.Port, w.vips[0])
	case d.Bound && w.listensAt(d.VIP):
		return reason.NoWorker.Becausef("it has no worker for %v, but only one for every address", netip.AddrPortFrom(d.VIP, d.Port))
	}
	return reason.NoWorker.Becausef("it has no worker for %v", netip.AddrPortFrom(d.VIP, d.Port))
}
