package handoff

import "slices"

// A worker that dies between the vote and the commit has served none of its loans, so they are offered to another.
// The handoff stays as it was at the vote until that is settled, just as if the Decision were slow. So a restart finds no new state.

// An orphan is a loan that has been offered to a second worker, which has yet to take it.
type orphan struct {
	*loan
	first WorkerID
}

// commit takes the source's Decision. It waits a moment for any loan that may yet find a worker.
func (t *target) commit() {
	if !t.committed {
		t.committed, t.deadline = true, t.now+adoptTimeout
	}
	if !t.seeksHomes() {
		t.activate()
	}
}

// departed returns the adopters whose links have ended, and that may yet be shown to have died.
func (t *target) departed() []*worker {
	var gone []*worker
	for _, w := range t.adopters {
		if t.state == voted && w.beacon != "" && !w.mourned && t.worker(w.id) == nil && len(t.Unlinked([]string{w.beacon})) > 0 {
			gone = append(gone, w)
		}
	}
	return gone
}

func (t *target) seeksHomes() bool { return len(t.orphans) > 0 || len(t.departed()) > 0 }

// offerOrphans takes the beacons that are lit. One that has only lost its link still has the sockets, and will ask for their verdicts.
func (t *target) offerOrphans(beacons []string) (dead []*worker) {
	var offers loans
	picker := picker{Node: t.Node}
	for _, w := range t.departed() {
		if slices.Contains(beacons, w.beacon) {
			continue
		}
		dead = append(dead, w)
		for _, l := range t.loans {
			if l.Worker != w.id || slices.ContainsFunc(l.members, func(e *entry) bool { return e.state != unattended }) {
				continue
			}
			if next := picker.next(l.kind(t.announced), len(l.members)); next != nil {
				t.orphans, offers = append(t.orphans, orphan{l, w.id}), append(offers, t.assign(next, l))
			}
		}
	}
	t.adopt(t.id, offers)
	return dead
}

func (t *target) answeredForOrphans(as Answers) {
	for _, a := range as {
		i := slices.IndexFunc(t.orphans, func(o orphan) bool { return o.Loan == a.Loan })
		if i < 0 {
			continue
		}
		o := t.orphans[i]
		if t.orphans = slices.Delete(t.orphans, i, i+1); a.Declined.Given() {
			t.withdraw(o)
		} else if w := t.worker(o.Worker); w != nil {
			t.adopters = appendNew(t.adopters, w)
		}
	}
	t.goOn()
}

func (t *target) goOn() {
	if t.state == voted && t.committed {
		t.commit()
	}
}

// withdraw leaves an orphan to its dead worker, with whom it ends.
func (t *target) withdraw(o orphan) {
	t.closeGroup(o.Worker, o.Socket)
	o.Worker = o.first
}

// endSearch returns the offers that had no answer. An adopter that has died is forgotten if all its loans have found homes.
func (t *target) endSearch() (unanswered []Loan) {
	for _, o := range t.orphans {
		unanswered = append(unanswered, o.Loan)
		t.withdraw(o)
	}
	t.orphans = nil
	t.adopters = slices.DeleteFunc(t.adopters, func(w *worker) bool {
		return !slices.ContainsFunc(t.loans, func(l *loan) bool { return l.Worker == w.id })
	})
	return unanswered
}

// findHomes takes the beacons that are lit. Each dead worker's loans are offered once.
func (n *Node) findHomes(beacons []string) {
	var dead []*worker
	targets := slices.Clone(n.targets)
	for _, t := range targets {
		dead = append(dead, t.offerOrphans(beacons)...)
	}
	for _, w := range dead {
		w.mourned = true
	}
	for _, t := range targets {
		t.goOn()
	}
}
