package handoff

import (
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// Nothing tells a slow client from a stranger, so the operator says how long a drain waits for a handshake that cannot move:
//
//	no limit     as long as it would live with no drain
//	Limited      the same, but a flood's get only handshakeTimeout
//	OutOfTime    no longer
//
// Each that is given up while it could still finish is counted.

// Urgency tells a worker who waits for a connection, and so how long its handshake may take.
type Urgency uint8

// The urgencies.
const (
	Unhurried Urgency = iota // nobody, since a move can leave a straggler behind
	Exiting                  // its worker, which sets its own limit
	Awaited                  // a drain
	Overdue                  // a drain that has reached its limit
	Crowding                 // nobody, and it is for another worker of this host
)

func (a Admission) urgency() Urgency {
	switch {
	case !a.Draining:
		return Unhurried
	case a.OutOfTime:
		return Overdue
	}
	return Awaited
}

func (a Admission) isPatient() bool { return a.Draining && !a.Limited }

// GivenUp says that a worker is closing a socket's handshake, after an Overdue Yield.
type GivenUp struct {
	Worker WorkerID
	Socket SocketID
}

func (g GivenUp) apply(n *Node) {
	if e := n.sockets[g.Socket]; e != nil && e.worker.id == g.Worker && !e.givenUp {
		e.givenUp = true
		n.givenUp++
	}
}

// askAgainNow lets the workers hear that the time is up, without the usual pause between tries.
func (n *Node) askAgainNow() {
	for _, b := range n.split {
		for _, e := range b.entries {
			if e.stays.Code == reason.Handshake {
				e.retry, b.nextTry = 0, 0
			}
		}
	}
}

// overdue reports whether a drain has waited long enough for a half-open
// socket. A cut from its bucket's owner is not its client's fault. One that must
// finish here is waited for as its server's connections are, since its client may be connected.
func (n *Node) overdue(e *entry) bool {
	switch {
	case !n.holdsUpDrain(e) || n.now > e.bucket.heardUntil:
		return false
	case n.admission.OutOfTime:
		return true
	case n.admission.isPatient():
		return n.now >= n.waitedForUntil(e)+halfOpenLife // only a repeated SYN can have kept it so long
	}
	return n.now >= n.waitedForUntil(e) && (n.admission.Evicting || !n.mustFinishHere(e))
}

// cookieUntil returns until when e is kept for a SYN cookie that its client may hold.
func (n *Node) cookieUntil(e *entry) time.Duration {
	switch {
	case e.state != handshaking || e.cookie == 0:
	case n.admission.isPatient():
		return max(e.cookie, e.cookieDies)
	case n.admission.OutOfTime && n.holdsUpDrain(e):
		return 0
	}
	return e.cookie
}

// awaitedUntil returns until when b's latecomers are waited for.
func (n *Node) awaitedUntil(b *bucket) time.Duration {
	switch {
	case n.admission.isPatient():
		return max(b.lateUntil, min(b.patientUntil, n.forgottenUntil(b)))
	case n.admission.urgency() == Overdue:
		return 0
	}
	return b.lateUntil
}

// forgottenUntil returns until when a handshake of b that the ledger lacks could finish.
func (n *Node) forgottenUntil(b *bucket) time.Duration {
	return max(b.forgotten.until(), n.missedAliveUntil)
}

// mayStillFinish is for a handshake that has no socket.
func (n *Node) mayStillFinish(e *entry) bool {
	return e.state == handshaking && (e.unfinished && e.cookie != 0 && n.now < e.cookieDies || slices.ContainsFunc(e.openings, n.mayBeAnswered))
}

// giveUpForgotten is for a bucket that has left, and whose latecomers are not waited for.
func (n *Node) giveUpForgotten(b *bucket) {
	if n.admission.Draining && n.admission.Limited {
		n.givenUp += b.forgotten.count(n.now)
	}
	b.forgotten = forgottenHandshakes{}
}

// forgottenHandshakes are those of a bucket that the ledger has forgotten, and that the kernel could still finish.
// It names a few, so that no drain waits for one that has finished since. Of a flood's it knows only how many they are.
type forgottenHandshakes struct {
	named     []forgottenHandshake
	rest      int
	restUntil time.Duration
}

type forgottenHandshake struct {
	flow  steering.Flow
	until time.Duration
}

func (f *forgottenHandshakes) add(now time.Duration, flow steering.Flow, until time.Duration) {
	f.named = slices.DeleteFunc(f.named, func(h forgottenHandshake) bool { return h.until <= now || h.flow == flow })
	if len(f.named) < maxNamedForgotten {
		f.named = append(f.named, forgottenHandshake{flow, until})
		return
	}
	if now >= f.restUntil {
		f.rest = 0
	}
	f.rest, f.restUntil = f.rest+1, max(f.restUntil, until)
}

func (f *forgottenHandshakes) finished(flow steering.Flow) {
	f.named = slices.DeleteFunc(f.named, func(h forgottenHandshake) bool { return h.flow == flow })
}

// until returns when the last of them dies.
func (f *forgottenHandshakes) until() time.Duration {
	last := f.restUntil
	for _, h := range f.named {
		last = max(last, h.until)
	}
	return last
}

// count may be too high, after a flood.
func (f *forgottenHandshakes) count(now time.Duration) (alive int) {
	if now < f.restUntil {
		alive = f.rest
	}
	for _, h := range f.named {
		if now < h.until {
			alive++
		}
	}
	return alive
}

func lifeOf(cookie bool) time.Duration {
	if cookie {
		return cookieLife
	}
	return halfOpenLife
}
