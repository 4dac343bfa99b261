package agent

import (
	"fmt"

	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/kernel/datapath"
)

// A service is a port, and a port belongs to one user: the first to prove that
// it listens there, for as long as it has a worker or a connection, and is
// then kept for it (ports_kept.go). A worker can name no flow and no socket of
// another port, so whatever lies it tells hurt only its own service.

const root = 0

// claimPort decides whether w may speak for its port.
func (l *loop) claimPort(w *worker) error {
	owner, owned := l.portOwners[w.port]
	if owned && owner == w.uid {
		if l.checkKept(w) == nil { // or its number was another user's until a moment ago
			l.keepPort(w)
		}
		return nil // even one that is no longer admitted, so that an upgrade stops no service
	}
	if w.barred {
		return fmt.Errorf("user %s is not a service's user: to let it run workers, add it to worker-user in the agent's configuration", w.user)
	}
	if owned && (l.hasWorker(w.port, owner) || l.node.HasConnections(w.port) || l.hasBeacon(w.port, owner)) {
		if w.uid == root {
			return nil
		}
		return fmt.Errorf("port %d belongs to user %d", w.port, owner)
	}
	if err := l.checkKept(w); err != nil {
		l.kept.refusal, l.kept.refusedAt = err.Error(), now()
		return err
	}
	if w.proven || owned && l.keeps(w.port) && l.kept.users[w.port] != "" {
		l.dropOtherUsers(w.port, w.uid)
		l.keepPort(w)
		return l.setPortOwner(w.port, w.uid)
	} else if owned {
		return l.setPortOwner(w.port, datapath.NoOwner)
	}
	return nil
}

func (l *loop) hasWorker(port uint16, uid uint32) bool {
	for _, w := range l.workers {
		if w.port == port && w.uid == uid {
			return true
		}
	}
	return false
}

// dropOtherUsers ends the links that came, without proof, while port had no owner.
func (l *loop) dropOtherUsers(port uint16, owner uint32) {
	for id, w := range l.workers {
		if w.port == port && w.uid != owner && w.uid != root {
			l.forgetWorker(handoff.Left{Worker: id})
			go w.link.Close()
		}
	}
}
