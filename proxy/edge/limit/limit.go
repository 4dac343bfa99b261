// Package limit bounds a listener's clients, and tells how long one has been idle.
package limit

import (
	"net/netip"
	"time"
)

// Limits are those of one listener in one process. Zero is none.
type Limits struct {
	MaxConnections int
	MaxPerSource   int
	IdleTimeout    time.Duration
}

// An Exceeded is the error of a client that a limit refuses. It is the name of that setting.
type Exceeded string

// The limits that can refuse a client.
const (
	MaxConnections Exceeded = "max-connections"
	MaxPerSource   Exceeded = "max-connections-per-source"
)

func (e Exceeded) Error() string { return "the client is past " + string(e) }

// A Tally counts clients. Its zero value counts them only in all. It is not safe for concurrent use.
type Tally struct {
	all      int
	bySource map[netip.Addr]int
}

// BySource returns an empty Tally that counts each source's clients too.
func BySource() Tally { return Tally{bySource: map[netip.Addr]int{}} }

// CountsSources reports whether BySource made it.
func (t *Tally) CountsSources() bool { return t.bySource != nil }

// Add counts a client that has come, or with -1 one that has gone.
func (t *Tally) Add(client netip.Addr, n int) {
	if t.all += n; t.bySource == nil {
		return
	}
	source := sourceOf(client)
	if t.bySource[source] += n; t.bySource[source] == 0 {
		delete(t.bySource, source)
	}
}

// Admits returns an [Exceeded] if one more client from that address would be too many.
func (t *Tally) Admits(client netip.Addr, l Limits) error {
	switch {
	case l.MaxPerSource > 0 && t.bySource[sourceOf(client)] >= l.MaxPerSource:
		return MaxPerSource
	case l.MaxConnections > 0 && t.all >= l.MaxConnections:
		return MaxConnections
	}
	return nil
}

// IsCrowded reports whether there is little room left under the limit. It takes the last answer, so as not to change with every client.
func (t *Tally) IsCrowded(l Limits, was bool) bool {
	spare := l.MaxConnections / 8
	if was {
		spare *= 2
	}
	return l.MaxConnections > 0 && t.all >= l.MaxConnections-spare
}

// sourceOf takes an IPv6 network of 64 bits for one source, since any host may use all of its addresses.
func sourceOf(client netip.Addr) netip.Addr {
	if client.Is4() {
		return client
	}
	return netip.PrefixFrom(client, 64).Masked().Addr()
}
