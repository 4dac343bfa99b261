package agent

import (
	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/failover"
)

// stepMember gives the Member an input, and does all that it asks but a request.
func (l *loop) stepMember(in failover.Input) failover.Output {
	out := l.member.Step(now(), l.node, in)
	if out.Dead || l.lease.Retired() {
		l.lease.Retire()
		l.failure = store.ErrDead
	}
	for _, ev := range out.Events {
		l.step(ev)
	}
	if out.ResetsUntil != 0 && l.failure == nil {
		l.lease.AllowResets(out.ResetsUntil)
	}
	if out.LeasedUntil != 0 && l.reachesSuccessors && l.failure == nil {
		l.lease.ExtendIfReached(out.LeasedUntil)
	}
	return out
}

// nextRequest returns what the Member wants of the store now, if anything.
func (l *loop) nextRequest() failover.Request {
	for l.failure == nil {
		if out := l.stepMember(failover.Tick{}); out.Request != nil || len(out.Events) == 0 {
			return out.Request
		}
	}
	return nil
}
