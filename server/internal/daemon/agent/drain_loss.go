package agent

import (
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/daemon/agent/host"
	"github.com/tidewater/relay/server/internal/daemon/agent/member"
	"github.com/tidewater/relay/server/internal/daemon/drain"
)

// lastLoss pins one that is new.
func (l *loop) lastLoss(abandoned handoff.Abandonments) drain.Loss {
	if abandoned.Count > l.lossesPinned {
		l.lossesPinned = abandoned.Count
		l.pinLoss(member.Loss{Why: abandoned.Latest, At: host.SinceBoot()})
	}
	if !l.loss.Why.Given() {
		return drain.Loss{}
	}
	return drain.Loss{Why: l.loss.Why, Ago: host.SinceBoot() - l.loss.At, Forgiven: l.loss.Forgiven}
}

func (g drainGateway) Retry() {
	g.mail.do(func(l *loop) {
		if last := l.lastLoss(l.node.Status().Abandoned); last.Why.Given() && !last.Forgiven {
			l.pinLoss(member.Loss{Why: l.loss.Why, At: l.loss.At, Forgiven: true})
		}
		l.step(handoff.Retry{})
	})
}

func (l *loop) pinLoss(last member.Loss) {
	l.loss = last
	if err := l.memory.Change(func(m *member.Memo) { m.Loss = last }); err != nil {
		l.log.Error("could not pin that a move has cut clients off", "error", err)
	}
}
