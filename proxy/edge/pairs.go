package edge

import (
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"

	"github.com/tidewater/relay/proxy/edge/limit"
)

// pairs are those that are being served. Its lock guards each listener's tally too.
type pairs struct {
	mu  sync.Mutex
	set map[*pair]struct{}
}

// add counts a pair, unless that would exceed the limits.
func (ps *pairs) add(p *pair, limits limit.Limits) error {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	client := p.listener.sourceOf(p.client.conn)
	if err := p.listener.tally.Admits(client, limits); err != nil {
		return err
	}
	if ps.set == nil {
		ps.set = map[*pair]struct{}{}
	}
	ps.set[p] = struct{}{}
	p.listener.tally.Add(client, 1)
	return nil
}

func (ps *pairs) remove(p *pair) (had bool) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if _, had = ps.set[p]; had {
		delete(ps.set, p)
		p.listener.tally.Add(p.listener.sourceOf(p.client.conn), -1)
	}
	return had
}

func (ps *pairs) countClosing(l *listener, client netip.Addr, n int) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if l.closing == nil {
		l.closing = map[netip.Addr]int{}
	}
	client = client.Unmap()
	if l.closing[client] += n; l.closing[client] == 0 {
		delete(l.closing, client)
	}
	l.tally.Add(client, n)
}

// admits says whether add would succeed just now.
func (ps *pairs) admits(l *listener, client net.Conn, limits limit.Limits) error {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	return l.tally.Admits(l.sourceOf(client), limits)
}

// sourceOf spares each move the address's allocations, unless the tally wants it.
func (l *listener) sourceOf(client net.Conn) (addr netip.Addr) {
	if l.tally.CountsSources() {
		addr = addrOf(client).Addr()
	}
	return addr
}

// countSources has l's tally count by source from now on, beginning with the pairs that it has.
func (ps *pairs) countSources(l *listener) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if l.tally.CountsSources() {
		return
	}
	l.tally = limit.BySource()
	for client, n := range l.closing {
		l.tally.Add(client, n)
	}
	for p := range ps.set {
		if p.listener == l {
			l.tally.Add(addrOf(p.client.conn).Addr(), 1)
		}
	}
}

func (ps *pairs) has(p *pair) bool {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	_, has := ps.set[p]
	return has
}

func (ps *pairs) all() []*pair {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	return slices.Collect(maps.Keys(ps.set))
}
