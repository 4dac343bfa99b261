package agent

import (
	"time"

	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/daemon/drain"
)

// A loss is a [drain.Loss] as it is pinned.
type loss struct {
	Why      reason.Reason
	At       time.Duration // by [sinceBoot]
	Forgiven bool
}

// lastLoss pins one that is new.
func (l *loop) lastLoss(abandoned handoff.Abandonments) drain.Loss {
	if abandoned.Count > l.lossesPinned {
		l.lossesPinned = abandoned.Count
		l.pinLoss(loss{Why: abandoned.Latest, At: sinceBoot()})
	}
	if !l.loss.Why.Given() {
		return drain.Loss{}
	}
	return drain.Loss{Why: l.loss.Why, Ago: sinceBoot() - l.loss.At, Forgiven: l.loss.Forgiven}
}

func (g drainGateway) Retry() {
	g.mail.do(func(l *loop) {
		if last := l.lastLoss(l.node.Status().Abandoned); last.Why.Given() && !last.Forgiven {
			l.pinLoss(loss{l.loss.Why, l.loss.At, true})
		}
		l.step(handoff.Retry{})
	})
}

func (l *loop) pinLoss(last loss) {
	l.loss = last
	if err := l.memory.change(func(m *memo) { m.Loss = last }); err != nil {
		l.log.Error("could not pin that a move has cut clients off", "error", err)
	}
}
