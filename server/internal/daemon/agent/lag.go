package agent

import (
	"time"

	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// noteCommit starts the clock of the steering lag, if a is the gate taking over
// a bucket whose handoff has just committed.
func (l *loop) noteCommit(a handoff.SetBucket) {
	if a.Route.Kind != steering.Local || !l.committedAt.IsZero() {
		return
	}
	if was := l.gate.Bucket(a.Bucket); was.Kind == steering.InHandoff && l.gate.Record(was.Slot).Phase == steering.Active {
		l.committedAt = time.Now()
	}
}
