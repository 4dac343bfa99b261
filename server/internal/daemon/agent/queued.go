package agent

import (
	"time"

	"github.com/tidewater/relay/server/internal/core/reason"
)

var errQueued = reason.Socket.Because("its segments are still in the link's queue")

// awaitDeparture waits, for at most patience, until all that fenced sockets have
// sent has left the host. It reports for each whether some has not. One that is in place was found to have none of its own.
func (o socketOps) awaitDeparture(sockets []*socket, patience time.Duration) (queued []bool) {
	var waited time.Duration
	queued = make([]bool, len(sockets))
	for i := range queued {
		queued[i] = true
	}
	for begun := now(); ; time.Sleep(100*time.Microsecond + waited/16) {
		some, forged := false, o.repair.ForgedQueued()
		for i, s := range sockets {
			queued[i] = queued[i] && s.any(func(m *socket) bool {
				return forged || !m.inPlace() && o.repair.Queued(m.fd) || o.windows.CloneQueued(m.flow)
			})
			some = some || queued[i]
		}
		if waited = now() - begun; !some || waited >= patience {
			return queued
		}
	}
}
