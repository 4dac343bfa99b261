package drain

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/reason"
)

// A watchdog notices when the work that is left stops shrinking.
type watchdog struct {
	left  []int
	since time.Time
	// patient says that the operator has set a bound of their own.
	patient bool
	// unheard says that the work is waiting for a gateway that may be dead.
	unheard bool
	heard   time.Time // when it last ceased to
	spared  time.Time // when it was last waiting for handshakes alone

	deliveries    int
	firstDelivery time.Time

	unattendedAt  time.Time     // of the last look, if that found only sockets with no worker
	unattendedFor time.Duration // in all
}

func newWatchdog() *watchdog { return &watchdog{since: time.Now()} }

// stalled takes a count for each kind of work, since one can grow as another is done.
func (w *watchdog) stalled(left ...int) bool {
	for i := range left {
		if w.left == nil || left[i] < w.left[i] {
			w.since = time.Now()
		}
	}
	w.left = left
	return w.expired()
}

// delivered takes the gateway's count of deliveries. Call it before stalled.
func (w *watchdog) delivered(count int) {
	if w.left != nil && count > w.deliveries {
		if w.firstDelivery = cmp.Or(w.firstDelivery, time.Now()); time.Since(w.firstDelivery) < deliveryTimeout {
			w.since = time.Now()
		}
	}
	w.deliveries = count
}

// outstayed reports whether sockets with no worker have been all that is left for too long.
// Each that ends is progress, so their clients could take turns.
func (w *watchdog) outstayed(s State) bool {
	last := w.unattendedAt
	if w.unattendedAt = (time.Time{}); s.Buckets > 0 || s.Stragglers == 0 || s.Stragglers != s.Blockers[handoff.Unattended] {
		return false
	}
	if w.unattendedAt = time.Now(); !last.IsZero() {
		w.unattendedFor += w.unattendedAt.Sub(last)
	}
	return w.unattendedFor > unattendedTimeout
}

func (w *watchdog) expired() bool {
	return !w.patient && (min(w.stuck(), time.Since(w.heard)) > stallTimeout && !w.unheard || w.stuck() > deathTimeout)
}

// spare notes whether the work waits for handshakes alone. Those end by themselves.
func (w *watchdog) spare(handshakes bool) {
	if handshakes && w.idle() < handshakeTimeout {
		w.spared = time.Now()
	}
}

// stuck is idle, less the wait for handshakes.
func (w *watchdog) stuck() time.Duration { return min(w.idle(), time.Since(w.spared)) }

// await notes whether the work waits for an unheard gateway. That is no progress, however often it changes.
func (w *watchdog) await(unheard bool) {
	if w.unheard && !unheard {
		w.heard = time.Now()
	}
	w.unheard = unheard
}

func (w *watchdog) idle() time.Duration { return time.Since(w.since) }

var errStalled = fmt.Errorf("nothing has moved for %v", stallTimeout)

func sorted(counts map[reason.Reason]int) []reason.Reason {
	return slices.SortedFunc(maps.Keys(counts), func(a, b reason.Reason) int { return strings.Compare(a.Text, b.Text) })
}

// noticeable is how long nothing must have moved before an operation says why.
const noticeable = 250 * time.Millisecond

// review says what holds the operation up, if anything does.
func (op *Operation) review(w *watchdog, s State, trouble error) {
	if w.idle() < noticeable {
		op.waitFor()
		return
	}
	if !op.isDrain && trouble == nil {
		s.Buckets = 0 // they are to stay
	}
	op.waitFor(op.withRemedyForHandshakes(obstacles(s, trouble))...)
}

// obstacles lists what is left on a gateway, and why.
func obstacles(s State, trouble error) (all []obstacle) {
	if s.Buckets > 0 {
		why := cmp.Or(reason.Other.For(trouble), reason.Busy.Because("their turn has not come"))
		all = append(all, obstacle{what: fmt.Sprintf("%d buckets remain", s.Buckets), why: why})
	}
	for _, why := range sorted(s.Blockers) {
		o := obstacle{what: fmt.Sprintf("%d stragglers remain", s.Blockers[why]), why: why}
		if example, ok := s.Examples[why]; ok {
			o.such = example.String()
		}
		all = append(all, o)
	}
	if len(s.Peers) > 0 {
		all = append(all, obstacle{what: fmt.Sprintf("%d handoffs are waiting for a peer", s.Handoffs), why: waitingForPeers(s)})
	} else if s.Handoffs > 0 && len(all) == 0 {
		all = append(all, obstacle{why: reason.Busy.Becausef("%d handoffs have yet to end", s.Handoffs)})
	}
	for _, worker := range s.Absent {
		all = append(all, obstacle{why: reason.NoWorker.Because("worker " + worker + " does not answer the agent, and may have bytes yet to read (resume it, or end it)")})
	}
	for _, queue := range s.Unaccepted {
		all = append(all, obstacle{why: reason.NoWorker.Because(queue + " (" + remedyForUnaccepted + ")")})
	}
	for _, sockets := range s.Unclosed {
		all = append(all, obstacle{why: reason.NoWorker.Because(sockets + " (" + remedyForUnclosed + ")")})
	}
	if len(s.Awaited) > 0 {
		all = append(all, obstacle{why: waitingForMissing(s.Awaited)})
	}
	if !s.Stored {
		all = append(all, obstacle{why: reason.NoStore.Because("the store has not taken its claims")})
	}
	return all
}

func waitingForPeers(s State) reason.Reason {
	if s.Unheard > 0 {
		return reason.Busy.Becausef("check that the agent of %s runs; one that is unheard is waited for until it returns or is dead, "+
			"so if its host is off, say so with 'relay dead'", strings.Join(s.Peers, ", "))
	}
	return reason.Busy.Becausef("check that the agent of %s runs, and can reach this gateway and the store", strings.Join(s.Peers, ", "))
}

func waitingForMissing(names []string) reason.Reason {
	return reason.NoStore.Becausef("the store lost its contents, and waits for %s to return or be declared dead; "+
		"run 'relay dead' for each host that is off", strings.Join(names, ", "))
}

func explain(s State, trouble error) error {
	var left []string
	for _, o := range obstacles(s, trouble) {
		left = append(left, o.asReason().Text)
	}
	return errors.New(strings.Join(left, "; "))
}

// explain adds what was wrong with the gateways that were not tried.
func (op *Operation) explain(s State, trouble error) error {
	err := explain(s, trouble)
	if passed := op.soFar().PassedOver; s.Buckets > 0 && len(passed) > 0 {
		return fmt.Errorf("%w; it passed over others (%s)", err, summary(passed))
	}
	if op.isDrain && slices.ContainsFunc(sorted(s.Blockers), func(why reason.Reason) bool { return why.Code == reason.NotOptedIn }) {
		return fmt.Errorf("%w; %s, or end them with --evict", err, remedyForNotOptedIn)
	}
	return err
}
