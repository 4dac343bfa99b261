package agent

import (
	"fmt"
	"slices"

	"github.com/tidewater/relay/server/internal/daemon/agent/host"
	"github.com/tidewater/relay/server/internal/kernel/sockdiag"
)

// A client that resets before it is accepted is in none of the kernel's tables, and no worker knows of it.
// Its acknowledged input is still in the accept queue. So a drain waits until it has seen each queue empty.

// acceptQueues remembers the queues that have yet to be seen empty. Later clients,
// such as health checks to the host's own addresses, then cannot keep anybody waiting.
type acceptQueues struct {
	looked  bool
	waiting []sockdiag.AcceptQueue
}

// look leaves q as it was if it fails.
func (q *acceptQueues) look(table host.SocketTable) error {
	now, err := table.AwaitingAccept()
	if err != nil {
		return err
	}
	q.waiting = slices.DeleteFunc(now, func(a sockdiag.AcceptQueue) bool {
		return q.looked && !slices.ContainsFunc(q.waiting, func(b sockdiag.AcceptQueue) bool { return b.Inode == a.Inode })
	})
	q.looked = true
	return nil
}

// unaccepted looks again, and describes those of the queues that a client of a VIP can have reached.
func (l *loop) unaccepted(queues *acceptQueues) (texts []string) {
	if err := queues.look(l.table); err != nil {
		return []string{"its accept queues cannot be read: " + err.Error()}
	}
	for _, q := range queues.waiting {
		addr, port := q.Local.Addr(), q.Local.Port()
		_, owned := l.portOwners[port]
		if (owned || slices.Contains(l.listedPorts, port)) && l.reachedByClients(addr) {
			texts = append(texts, fmt.Sprintf("the server on port %d has yet to accept %d clients, whose input may have been acknowledged", port, q.Clients))
		}
	}
	return texts
}
