package agent

import (
	"fmt"
	"maps"
	"slices"

	"github.com/tidewater/relay/server/internal/core/handoff"
)

// Nothing says how much a server on an open port, or an unseen worker, has read of a connection that has ended. So a drain waits until it has closed the socket.

// unclosed describes the sockets that such servers still have.
func (g drainGateway) unclosed() (texts []string) {
	sockets, err := g.gate.Unclosed()
	if err != nil {
		return []string{"the sockets that its gate has noted cannot be listed: " + err.Error()}
	}
	counts := map[uint16]int{}
	for _, port := range sockets {
		counts[port]++
	}
	for _, port := range slices.Sorted(maps.Keys(counts)) {
		if port == sockets[0] {
			texts = append(texts, fmt.Sprintf("the server on port %d has had more sockets than the gate could note, and may have input to read from one", port))
		} else {
			texts = append(texts, describeUnclosed(port, counts[port]))
		}
	}
	return texts
}

func describeUnclosed(port uint16, n int) string {
	return fmt.Sprintf("the server on port %d has yet to close %d connections that have ended, and may not have read their input", port, n)
}

// lastingUnclosed is for a dry run. It returns a way to describe the sockets that have lasted since this call,
// but for those that are connected or wait to be accepted, and those on a worker's port, which can move.
func (g drainGateway) lastingUnclosed() func(*loop, handoff.Inventory, acceptQueues) []string {
	first, _ := g.gate.Unclosed() // the drain would report a failure
	return func(l *loop, inv handoff.Inventory, queues acceptQueues) (texts []string) {
		if len(first) == 0 {
			return nil
		}
		sockets, _ := g.gate.Unclosed()
		ended := map[uint16]int{}
		for cookie, port := range sockets {
			if _, owned := l.portOwners[port]; !owned && first[cookie] == port {
				ended[port]++
			}
		}
		for _, q := range queues.waiting {
			ended[q.Local.Port()] -= q.Clients
		}
		for flow := range inv.Obstacles {
			ended[flow.Service.Port()]--
		}
		for _, port := range slices.Sorted(maps.Keys(ended)) {
			if ended[port] > 0 {
				texts = append(texts, describeUnclosed(port, ended[port]))
			}
		}
		return texts
	}
}

func (g drainGateway) GiveUpUnclosed() int { return g.gate.GiveUpUnclosed() }
