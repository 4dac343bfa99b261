package handoff

import (
	"slices"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// A connection whose client closed first leaves no TIME_WAIT, though its client may repeat the last ACK. The gate
// keeps in the reset that this draws, for a few seconds. Whoever answers for the tuple next must do the same,
// so it is told of an Ended that has no numbers.

// noteLingering is for a flow whose socket is over.
func (l *ledger) noteLingering(f steering.Flow) {
	left := l.lingers(f)
	if left == 0 {
		return
	}
	b := l.bucketOf(f)
	b.closed = append(l.stillLingering(b), steering.Ended{Flow: f, Until: l.now + left})
}

// stillLingering leaves out the oldest that are over. They come in about the order that they end.
func (l *ledger) stillLingering(b *bucket) []steering.Ended {
	closed := b.closed
	for len(closed) > 0 && closed[0].Until <= l.now {
		closed = closed[1:]
	}
	return closed
}

func (l *ledger) lingeringIn(b *bucket) (all []Ended) {
	b.closed = slices.DeleteFunc(b.closed, func(e steering.Ended) bool { return e.Until <= l.now })
	for _, e := range b.closed {
		all = append(all, Ended{Flow: e.Flow, For: e.Until - l.now})
	}
	return all
}
