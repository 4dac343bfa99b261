package main

import (
	"slices"
	"time"
)

// A givenUp is one handshake that a drain with a limit said it had ended, on one of its hosts.
type givenUp struct {
	hosts    []string
	limit    time.Duration
	from, to instant // of the command
}

func (r *round) countGivenUp(limit time.Duration, res result, o outcome, hosts ...string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for range o.Handshakes {
		r.record.givenUp = append(r.record.givenUp, givenUp{hosts, limit, res.from, res.to})
	}
}

// earliest is 5 s before the limit, and 1 ms sooner for each straggler, but never in its first half.
func (g givenUp) earliest() instant {
	return g.from + max(g.limit/2, g.limit-5*sec-time.Duration(*clients)*time.Millisecond)
}

// wasGivenUp reports whether c ended in its TLS or WebSocket handshake as such a drain ran out of time, and uses up that count.
func (r *record) wasGivenUp(c *conn) bool {
	if c.port != tlsPort && c.port != wsPort && !c.proxied() || len(c.sent.bytes)+len(c.got.bytes) > 0 {
		return false
	}
	last := r.lastWord(c)
	i := slices.IndexFunc(r.givenUp, func(g givenUp) bool {
		return slices.Contains(g.hosts, last.gateway) && last.at <= g.to && c.ended >= g.earliest()
	})
	if i >= 0 {
		r.givenUp = slices.Delete(r.givenUp, i, i+1)
	}
	return i >= 0
}

// followedItsBucket explains a change of sender by a move that ended before c's handshake did, and said so.
// It uses up that command, and one of the handshakes that it counted.
func (r *record) followedItsBucket(c *conn, old, next segment, used map[span]bool) bool {
	i := slices.IndexFunc(r.unbegun, func(m span) bool {
		wasUnfinished := c.dialed <= m.to && c.got.when(1) >= m.from
		return wasUnfinished && !used[m] && (m.gateway == "" || m.gateway == old.gateway) && m.from <= next.at && old.at <= m.to+followsWithin
	})
	if i >= 0 {
		used[r.unbegun[i]] = true
		r.unbegun = slices.Delete(r.unbegun, i, i+1)
	}
	return i >= 0
}
