package edge

import (
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"

	"github.com/tidewater/relay/internal/worker"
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
	p.listener.count(client, 1)
	return nil
}

func (ps *pairs) remove(p *pair) (had bool) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if _, had = ps.set[p]; had {
		delete(ps.set, p)
		p.listener.count(p.listener.sourceOf(p.client.conn), -1)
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
	l.count(client, n)
}

// count needs the lock.
func (l *listener) count(client netip.Addr, n int) {
	l.tally.Add(client, n)
	l.reviewCrowd()
}

// reviewCrowd needs the lock. The agent passes some of a crowded listener's pairs to the host's other processes.
func (l *listener) reviewCrowd() {
	if r, was := l.route.Load(), l.crowded.Load(); r != nil && l.tally.IsCrowded(r.Limits, was) != was {
		l.crowded.Store(!was)
		go l.tellOfCrowd() // the library may be the caller
	}
}

func (l *listener) tellOfCrowd() {
	l.telling.Lock()
	defer l.telling.Unlock()
	if base, ok := worker.Beneath(l.Listener).(interface{ SetCrowded(bool) }); ok {
		base.SetCrowded(l.crowded.Load())
	}
}

// heedLimits is for a reload.
func (ps *pairs) heedLimits(l *listener) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	l.reviewCrowd()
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
