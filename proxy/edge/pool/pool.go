// Package pool keeps one list of backends: their addresses, their health, and which of them a new client gets.
// It knows nothing of listeners or connections, so anything that sends clients somewhere can have a pool of its own.
//
//	settings.go  what a pool is given
//	pool.go      its members, which follow its settings and its names
//	search.go    the order in which one client tries them
//	watch.go     their health
//	backend.go   what all pools share
package pool

import (
	"context"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/tidewater/relay/proxy/edge/balance"
	"github.com/tidewater/relay/proxy/edge/health"
	"github.com/tidewater/relay/proxy/edge/names"
)

// A Pool is Settings in use. It outlives a reload, as does all that it knows of each backend that stays.
type Pool struct {
	name     string // for the log
	registry *Registry
	running  context.Context
	stop     context.CancelFunc

	mu       sync.Mutex
	settings *Settings                  // are replaced, and never changed
	names    map[string]*names.Follower // by host
	members  []*Member
	listed   []*Backend    // theirs, and those that are retired
	changed  chan struct{} // is closed when the members change, or how they are checked
	checked  sync.Cond     // is signalled at each member's first check
	balancer balance.Balancer
	best     []*Member // with options, spares each choice an allocation
	options  []*balance.Option
}

// A Member is one address of one entry.
type Member struct {
	*Backend
	listedAs  string // its Entry.Address
	pool      *Pool
	suspected chan struct{}

	// Under the pool's lock.
	option   balance.Option
	backup   bool
	hasTwins bool               // its name has addresses in both IP families
	leave    context.CancelFunc // ends its checks, if it has any
	standing
	noWorse      context.Context // ends when the verdict gets worse
	worsen       context.CancelFunc
	avoidUntil   time.Time
	suspectUntil time.Time
}

// ListedAs is the address of the entry for which it was dialled, which may be a name.
func (m *Member) ListedAs() string { return m.listedAs }

// Start does not wait for look-ups or checks.
func (r *Registry) Start(name string, settings Settings) *Pool {
	p := &Pool{settings: new(Settings), name: name, registry: r, changed: make(chan struct{})}
	p.running, p.stop = context.WithCancel(context.Background())
	p.checked.L = &p.mu
	p.Update(settings)
	return p
}

// Update changes only what these settings change.
func (p *Pool) Update(settings Settings) {
	p.mu.Lock()
	defer p.mu.Unlock()
	last := p.settings
	p.settings, p.balancer.Policy = &settings, settings.Balance
	if !last.checksLike(&settings) {
		for _, m := range p.members {
			m.endChecks()
		}
		p.outdate()
	}
	followed := p.names
	p.names = map[string]*names.Follower{}
	for _, host := range settings.Names() {
		p.names[host] = p.registry.Names.Follow(host, p.followNames)
	}
	for f := range maps.Values(followed) {
		f.Stop()
	}
	p.renew()
}

// Stop ends its look-ups and checks. A search that has begun goes on.
func (p *Pool) Stop() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.stop()
	for f := range maps.Values(p.names) {
		f.Stop()
	}
	for _, m := range p.members {
		m.endChecks()
	}
	p.registry.unlist(p.listed)
	p.listed = nil
}

// Follows reports whether some entry has this name.
func (p *Pool) Follows(host string) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.names[host] != nil
}

func (p *Pool) followNames() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.running.Err() == nil {
		p.renew()
	}
}

// renew makes the members fit the entries. An address that any entry retires is no member, whichever others have it.
func (p *Pool) renew() {
	var members []*Member
	var listed, retired []*Backend
	for _, e := range p.settings.Backends {
		addrs := e.Addrs(p.names)
		hasTwins := slices.ContainsFunc(addrs, func(a netip.AddrPort) bool { return a.Addr().Is4() != addrs[0].Addr().Is4() })
		for _, addr := range addrs {
			b := p.registry.list(addr, e.Address)
			if listed = append(listed, b); e.Retire != 0 {
				retired = append(retired, b)
				continue
			}
			m := p.member(e, b)
			m.option.Weight, m.backup, m.hasTwins, members = max(e.Weight, 1), e.Backup, hasTwins, append(members, m)
		}
	}
	members = slices.DeleteFunc(members, func(m *Member) bool { return slices.Contains(retired, m.Backend) })
	if !slices.Equal(members, p.members) {
		p.outdate()
	}
	p.followMembers(members)
	p.registry.unlist(p.listed)
	p.members, p.listed = members, listed
}

func (p *Pool) outdate() {
	close(p.changed)
	p.changed = make(chan struct{})
}

// member makes one if there is none.
func (p *Pool) member(e Entry, b *Backend) *Member {
	for _, m := range p.members {
		if m.Backend == b && m.listedAs == e.Address {
			return m
		}
	}
	m := &Member{Backend: b, listedAs: e.Address, pool: p, suspected: make(chan struct{}, 1), option: balance.Option{Addr: b.addr}}
	m.noWorse, m.worsen = context.WithCancel(context.Background())
	// An address that the file now spells another way is as healthy as it was.
	if at := slices.IndexFunc(p.members, func(was *Member) bool { return was.Backend == b }); at >= 0 {
		m.standing = p.members[at].standing
	}
	return m
}

// Retired returns the backends that still have pairs, of those for which an entry stands or has stood, if the pool retires it.
func (p *Pool) Retired(e Entry) []*Backend {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !slices.ContainsFunc(p.settings.Backends, e.RetiresLike) {
		return nil
	}
	return slices.DeleteFunc(p.registry.knownAs(e.Address), func(b *Backend) bool { return b.Pairs() == 0 })
}

// Has reports whether b is a member, in any health. One that is retired is not.
func (p *Pool) Has(b *Backend) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.ContainsFunc(p.members, func(m *Member) bool { return m.Backend == b })
}

// Keeps reports whether a connection to b should get another request: b is a member, and no other is known to be in better health.
func (p *Pool) Keeps(b *Backend) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	at := slices.IndexFunc(p.members, func(m *Member) bool { return m.Backend == b })
	if at < 0 {
		return false
	}
	verdict := p.members[at].verdict
	return verdict == health.Up || !slices.ContainsFunc(p.members, func(m *Member) bool { return m.checked && m.verdict < verdict })
}
