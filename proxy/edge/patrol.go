package edge

import (
	"context"
	"slices"
	"time"
)

// Keepalives find a peer that has vanished, but TCP sends none while it has something to repeat, and repeats that for 15 minutes.
// A user timeout would also end a peer that is there and is not reading. So the edge looks at each pair now and then.
// See journal/decisions/edge-backends.md.

const (
	// patrolInterval is how long it takes to look at every pair. They are spread over it, so that no client waits.
	patrolInterval = 20 * time.Second
	patrolSteps    = 200
	// maxSilence is about as long as keepalives take. It outlasts the 102 s after which TCP tries again, following a cut of a minute.
	maxSilence = 140 * time.Second
)

// A mark is what the patrol has found of a pair, or why it was reset.
type mark = uint32

const (
	clientIsSilent mark = 1 << iota
	legIsSilent
	wasIdle
	wasRetired
	wasStopped
	wasUnserved
	wasFailedByBackend // and has had a 502
)

func (ps *pairs) patrol(ctx context.Context) {
	for ctx.Err() == nil {
		all, pause := ps.all(), patrolInterval
		for some := range slices.Chunk(all, len(all)/patrolSteps+1) {
			for _, p := range some {
				p.lookForSilence(maxSilence)
			}
			clear(some) // so that one which ends can be collected
			sleep(ctx, patrolInterval/patrolSteps)
			pause -= patrolInterval / patrolSteps
		}
		sleep(ctx, pause)
	}
}

func (p *pair) lookForSilence(limit time.Duration) {
	client, leg := p.client.socket.Silences()
	if client >= limit {
		p.mark(clientIsSilent)
	}
	if leg >= limit {
		p.mark(legIsSilent)
	}
}

func (p *pair) mark(m mark) {
	p.marks.Or(m)
	p.client.conn.Wake()
}

// heedMarks fails a side that has been silent. Its last input is still passed on.
func (p *pair) heedMarks() {
	if marks := p.marks.Load(); marks != 0 {
		p.client.silent, p.leg.silent = marks&clientIsSilent != 0, marks&legIsSilent != 0
		p.client.failed, p.leg.failed = p.client.failed || p.client.silent, p.leg.failed || p.leg.silent
	}
}
