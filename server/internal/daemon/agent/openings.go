package agent

import (
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/kernel/repair"
)

// prompt is silent while this gateway may have a successor, to which that client may have connected.
func (l *loop) prompt(a handoff.Prompt) {
	if l.lease.MayReset() {
		l.ops.repair.Prompt(a.Opening, now())
	}
}

// establish restores a handshake as a connection that no application has seen.
func (l *loop) establish(a handoff.Establish) {
	conn := handoff.Conn{Flow: a.Opening.Flow}
	if w := l.workers[a.Like]; w != nil {
		conn.Snapshot = frozenGroup{w.user, []frozenSocket{{state: repair.Opened(a.Opening, now(), w.inherited)}}}.append(nil)
	}
	l.restore(handoff.Restore{Handoff: a.Handoff, Conns: []handoff.Conn{conn}})
}
