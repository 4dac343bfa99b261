package agent

import (
	"sync/atomic"

	"github.com/tidewater/relay/server/internal/core/handoff"
)

// A counter counts one thing that the agent did, refused or dropped since it started.
type counter int

const (
	handoffsCommitted counter = iota
	handoffsRefused
	handoffsAborted
	connectionsMoved
	connectionsInPlace
	socketsDestroyedInPlace
	connectionsStayed
	connectionsBalanced
	connectionsAbandoned
	offersDeclined
	arrivalsDeclined
	refusedMessages
	refusedLinks
	dropSendQueueFull
	dropUndelivered
	dropLinks
	dropUnwoken
	counterCount
)

var counterNames = [counterCount]string{
	handoffsCommitted:       "handoffs_committed",
	handoffsRefused:         "handoffs_refused",
	handoffsAborted:         "handoffs_aborted",
	connectionsMoved:        "connections_moved",
	connectionsInPlace:      "connections_read_in_place",
	socketsDestroyedInPlace: "sockets_not_unplugged",
	connectionsStayed:       "connections_stayed",
	connectionsBalanced:     "connections_balanced",
	connectionsAbandoned:    "connections_abandoned",
	offersDeclined:          "offers_declined",
	arrivalsDeclined:        "arrivals_declined",
	refusedMessages:         "refused_messages",
	refusedLinks:            "refused_links",
	dropSendQueueFull:       "drop_send_queue_full",
	dropUndelivered:         "drop_undelivered",
	dropLinks:               "drop_links",
	dropUnwoken:             "drop_unwoken",
}

var outcomeCounters = map[handoff.Outcome]counter{
	handoff.Committed: handoffsCommitted,
	handoff.Refused:   handoffsRefused,
	handoff.Aborted:   handoffsAborted,
}

type counters [counterCount]atomic.Uint64

func (c *counters) add(which counter, n int) { c[which].Add(uint64(n)) }

func (c *counters) countDecided(d handoff.Decided) {
	c.add(outcomeCounters[d.Outcome], 1)
	c.add(connectionsMoved, d.Moved)
	c.add(connectionsStayed, d.Stayed)
}

// report adds the agent's counters, and the ledger's, to the gate's.
func (c *counters) report(all map[string]uint64, dropped handoff.Dropped, born uint64) {
	for which, name := range counterNames {
		all[name] = c[which].Load()
	}
	all["connections_born"] = born
	all["drop_handshake_notes"] = dropped.Handshakes
	all["drop_slow_handshakes"] = dropped.SlowHandshakes
	all["drop_cookies"] = dropped.Cookies
	all["drop_reports"] = dropped.Reports
	all["drop_time_waits"] = dropped.TimeWaits
}
