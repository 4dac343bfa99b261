package handoff

import (
	"time"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// A client that missed the last acknowledgement repeats its FIN, and must get that again and no reset.
// A TIME_WAIT does not move, so its bucket's owner is given the numbers, and its gate answers by them.
// They are no part of the ledger: they need no route, and never decide who has a tuple.

type (
	// KeepEnded has the gate answer for connections that ended elsewhere. If there was no room for
	// them all, it resets no unknown tuple until Overflow.
	KeepEnded struct {
		Ended    []steering.Ended
		Overflow time.Duration
	}

	// ForgetEnded frees the gate's room for them.
	ForgetEnded struct{ Keys []steering.EndedKey }
)

func (KeepEnded) action()   {}
func (ForgetEnded) action() {}

// end is for a connection whose socket has nothing left to do but acknowledge its client's FIN.
func (l *ledger) end(e *entry) {
	l.become(e, ended)
	e.cookie, e.until, e.lastAck = 0, l.now+timeWait, l.lastAck(e.flow)
}

// asEnded takes an entry whose socket has ended, though its worker may have yet to say so.
func (l *ledger) asEnded(e *entry) Ended {
	if e.state != ended {
		return Ended{e.flow, timeWait, l.lastAck(e.flow)}
	}
	left := e.until - l.now
	return Ended{e.flow, left, e.lastAck.After(timeWait - left)}
}

// standsInFor returns those that b's gate answers for.
func (l *ledger) standsInFor(b *bucket) (all []Ended) {
	for _, key := range b.ended {
		if e := l.ended[key]; e.Until > l.now {
			all = append(all, Ended{e.Flow, e.Until - l.now, e.LastAck})
		}
	}
	return all
}

// endedIn counts those of which b's next owner would be told.
func (l *ledger) endedIn(b *bucket) int {
	return b.tally.ended + len(b.ended) + len(l.stillLingering(b))
}

func (l *ledger) keepEnded(all ...Ended) {
	if len(all) == 0 {
		return
	}
	keep := KeepEnded{Ended: make([]steering.Ended, 0, len(all))}
	for _, given := range all {
		e := steering.Ended{Flow: given.Flow, LastAck: given.LastAck, Until: l.now + min(given.For, timeWait)}
		if l.noteEnded(e) {
			keep.Ended = append(keep.Ended, e)
		} else {
			l.dropped.TimeWaits++
			keep.Overflow = l.now + timeWait
		}
	}
	l.do(keep)
}

// noteEnded reports whether there is room for e.
func (l *ledger) noteEnded(e steering.Ended) bool {
	key := e.Key()
	if _, known := l.ended[key]; !known {
		if len(l.ended) >= maxEnded {
			return false
		}
		b := l.bucketOf(e.Flow)
		b.ended = append(b.ended, key)
		l.endedInTurn = append(l.endedInTurn, key)
	}
	l.ended[key] = e
	return true
}

// expireEnded takes them in the order that they came, and a few at a time. The gate keeps each one's time itself.
func (l *ledger) expireEnded() {
	var over []steering.EndedKey
	for _, key := range l.endedInTurn[:min(len(l.endedInTurn), maxExpiries)] {
		if l.ended[key].Until > l.now {
			break
		}
		delete(l.ended, key)
		over = append(over, key)
		b := l.bucketOf(key.Flow)
		if b.ended = b.ended[1:]; len(b.ended) == 0 { // its own are in the same order
			b.ended = nil
		}
	}
	if l.endedInTurn = l.endedInTurn[len(over):]; len(over) > 0 {
		l.do(ForgetEnded{over})
	}
}
