package drain

import (
	"cmp"
	"time"

	"github.com/tidewater/relay/server/internal/core/reason"
)

// A drain ends no handshake unless it was given a limit. It then gives them up as late as lets it finish in time.

const (
	// handshakeGrace is how long they have once the last bucket has left, if the limit is not a time.
	// After an outage of 6 s, TCP does not try again until 12.6 s have passed.
	handshakeGrace = 15 * time.Second
	// afterHandshakes, and afterEach of the stragglers, is time to end them, tell their owners and wait for the fronts.
	afterHandshakes, afterEach = 5 * time.Second, time.Millisecond
	// handshakeTimeout outlasts the life of one: 247 s for TCP, and two minutes each for TLS and a WebSocket.
	handshakeTimeout = 5 * time.Minute

	remedyForHandshakes = "it waits until they finish or time out, which can take minutes; --deadline, --within or --evict bounds that"
)

// handshakeTerms are what the requests for a drain have said of handshakes, taken together.
type handshakeTerms struct {
	brief bool      // they get handshakeGrace
	end   time.Time // of the request that must be done first, if any must
}

func (r Request) limitsHandshakes() bool {
	return r.Deadline > 0 || r.Within > 0 || r.Evict > 0 || r.Unattended
}

func (op *Operation) limitHandshakes(r Request) {
	if !r.limitsHandshakes() {
		return
	}
	op.limited.Store(true)
	op.mu.Lock()
	defer op.mu.Unlock()
	t, limit := &op.handshakeTerms, cmp.Or(r.Deadline, r.Within)
	t.brief = t.brief || r.Unattended || limit == 0
	if limit > 0 && (t.end.IsZero() || limit < time.Until(t.end)) {
		t.end = time.Now().Add(limit)
	}
}

// areUp takes when the last bucket left. However late that was, the handshakes get half of the time that remained.
func (t handshakeTerms) areUp(emptied time.Time, stragglers int) bool {
	needed := min(afterHandshakes+time.Duration(stragglers)*afterEach, t.end.Sub(emptied)/2)
	return t.brief && time.Since(emptied) >= handshakeGrace || !t.end.IsZero() && time.Until(t.end) <= needed
}

// runsOutOfTime reports whether the time for handshakes has just run out.
func (op *Operation) runsOutOfTime(s State) bool {
	if s.Buckets > 0 {
		op.emptied = time.Time{}
		op.outOfTime.Store(false)
		return false
	}
	op.emptied = cmp.Or(op.emptied, time.Now())
	op.mu.Lock()
	defer op.mu.Unlock()
	return op.handshakeTerms.areUp(op.emptied, s.Stragglers) && !op.outOfTime.Swap(true)
}

// awaitsOnlyHandshakes allows for stragglers that are merely waiting, as they do while their bucket's latecomers are awaited.
func (s State) awaitsOnlyHandshakes() (awaits bool) {
	for why := range s.Blockers {
		if why.Code != reason.Handshake && why.Code != reason.Busy {
			return false
		}
		awaits = awaits || why.Code == reason.Handshake
	}
	return awaits && s.Buckets == 0
}

// withRemedyForHandshakes tells the operator of a drain with no limit how to give it one.
func (op *Operation) withRemedyForHandshakes(all []obstacle) []obstacle {
	for i, o := range all {
		if o.why.Code == reason.Handshake && op.isDrain && !op.limited.Load() {
			all[i].why = reason.Handshake.Because(o.why.Text + "; " + remedyForHandshakes)
		}
	}
	return all
}
