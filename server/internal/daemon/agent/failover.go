package agent

import (
	"time"

	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/daemon/agent/member"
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

// memberLoop is the loop as a [member.Loop].
type memberLoop struct{ mail mailbox }

func (m memberLoop) Step(in failover.Input) { m.mail.do(func(l *loop) { l.stepMember(in) }) }
func (m memberLoop) HasWitness() bool       { return call(m.mail, (*loop).hasWitness) }
func (m memberLoop) ReviewAdmission()       { m.mail.reviewAdmission() }

func (m memberLoop) ReachesSuccessors(all bool) {
	m.mail.do(func(l *loop) { l.reachesSuccessors = all })
}

func (m memberLoop) Next() member.Next {
	return call(m.mail, func(l *loop) member.Next {
		next := member.Next{Request: l.nextRequest()}
		next.AtRest = l.member.AtRest() && l.node.AtRest()
		if _, writes := next.Request.(failover.Write); writes {
			next.CommittedAt, l.committedAt = l.committedAt, time.Time{}
		}
		return next
	})
}
