package handoff

import (
	"slices"
	"time"
)

// New clients are shared among a port's workers by hash, so one that is near its own limit would refuse its share while the others have room.
// A restart in turn leaves a host so. Such a worker is relieved by transfers, until it is no fuller than another.

const (
	// reliefInterval is the wait after a search that has found nothing to pass on.
	reliefInterval = time.Second
	// evenWithin is the part of a worker's sockets by which it may exceed another's.
	evenWithin = 16
)

// A relief is a worker's part in that.
type relief struct {
	taker     *worker // the last that it gave some to, which its account is of
	nextLook  time.Duration
	spoilers  map[SocketID]bool // they wait until the rest have had their turn
	hasCutOff bool              // it has ended some that it was given
}

func (c Crowded) apply(n *Node) {
	if w := n.worker(c.Worker); w != nil {
		w.crowded = c.Is
	}
}

func (n *Node) hasCrowded() bool {
	return slices.ContainsFunc(n.workers, func(w *worker) bool { return w.crowded })
}

// relieveWorkers starts one transfer at a time, and none that could be in the way of a handoff, its trial or a retirement.
func (n *Node) relieveWorkers() {
	onTrial := func(d *delivery) bool { return d.source.Addr.IsValid() && d.isWatched(n.now) }
	if !n.hasCrowded() || len(n.sources)+len(n.targets) > 0 || n.admission.Draining ||
		slices.ContainsFunc(n.transfers, (*transfer).undecided) || slices.ContainsFunc(n.delivered.all, onTrial) {
		return
	}
	for _, w := range n.workers {
		if w.crowded && w.listens() && n.now >= w.relief.nextLook && n.relieve(w) {
			return
		}
	}
}

// relieve reports whether it has started a transfer. A taker may run a bad release, so it is given some by the window, and none after a loss.
func (n *Node) relieve(w *worker) bool {
	last := w.relief.taker
	if w.account.ended > 0 {
		last.relief.hasCutOff = true
	}
	if len(w.account.records) > 0 || last != nil && n.couldRelieve(last, w) {
		if room := w.account.summary(n.now).Room(); room <= 0 {
			return false
		} else if n.passSurplus(w, last, room) {
			return true
		}
	}
	for _, taker := range n.workers {
		if len(w.account.records) == 0 && taker != last && n.passSurplus(w, taker, Window{}.Room()) {
			w.relief.taker, w.account = taker, account{}
			return true
		}
	}
	w.relief.nextLook, w.relief.spoilers = n.now+reliefInterval, nil
	return false
}

func (n *Node) couldRelieve(o, w *worker) bool {
	return n.worker(o.id) == o && o.takes(w.port) && o.process != w.process && !o.crowded && !o.former && !o.relief.hasCutOff &&
		o.reachesAllOf(w) && n.now >= o.slowness.silentUntil && w.conns-o.conns > w.conns/evenWithin
}

// reachesAllOf needs w's own word, since no trial shows the harm: an idle client meets it only at its next request.
func (w *worker) reachesAllOf(other *worker) bool {
	return (w.checksBackends || !other.checksBackends) && !w.noBackend && other.routesReached&^w.routesReached == 0
}

func (n *Node) passSurplus(w, taker *worker, most int) bool {
	if !n.couldRelieve(taker, w) {
		return false
	}
	batch := n.surplus(w, taker, min(most, maxTransferSize))
	if len(batch) > 0 {
		n.startTransfer(batch, taker, 0)
	}
	return len(batch) > 0
}

// surplus never makes the taker the fuller of the two.
func (n *Node) surplus(w, taker *worker, most int) (batch []*entry) {
	sockets := min((w.conns-taker.conns)/2, taker.process.room/2, n.spareLoans()) // a lone client takes room for two
	for _, b := range n.met.inOrder() {
		for _, e := range b.entries {
			if b.busy || e.worker != w || w.relief.spoilers[e.socket] || !n.movable(e) || !n.adopts(taker, e.kind()) {
				continue
			}
			if sockets -= len(e.group.members); sockets < 0 || len(batch) == most {
				return batch
			}
			batch = append(batch, e)
		}
	}
	return batch
}

// passOver takes the place of a transfer's postpone, whose count of tries would slow a later drain.
func (r *relief) passOver(ls loans) {
	if r.spoilers == nil {
		r.spoilers = map[SocketID]bool{}
	}
	for _, l := range ls {
		r.spoilers[l.Socket] = true
	}
}
