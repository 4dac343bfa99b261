// Package pool keeps one list of backends: their addresses, their health, and which of them a new client gets.
// It knows nothing of listeners or connections, so anything that sends clients somewhere can have a pool of its own.
//
//	settings.go  what a pool is given
//	pool.go      its members, which follow its names
//	search.go    the order in which one client tries them
//	watch.go     their health
//	backend.go   what all pools share
package pool

import (
	"context"
	"crypto/tls"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/tidewater/relay/proxy/edge/balance"
	"github.com/tidewater/relay/proxy/edge/health"
	"github.com/tidewater/relay/proxy/edge/names"
)

// A Pool is Settings in use.
type Pool struct {
	settings Settings
	name     string // for the log
	registry *Registry
	running  context.Context
	stop     context.CancelFunc

	mu       sync.Mutex
	addrs    map[string][]netip.Addr // by Entry.Address
	members  []*Member
	retired  map[string][]*Backend // by Entry.Address
	listed   []*Backend            // those of both
	changed  chan struct{}         // is closed when the members change
	balancer balance.Balancer
	best     []*Member // with options, spares each choice an allocation
	options  []*balance.Option
}

// A Member is one address of one entry.
type Member struct {
	*Backend
	pool      *Pool
	entry     Entry
	suspected chan struct{}
	leave     context.CancelFunc // ends its checks

	// Under the pool's lock.
	option       balance.Option
	hasTwins     bool // its name has addresses in both IP families
	verdict      health.Verdict
	checked      bool
	unheard      bool            // it is alone, so its verdict is Up, and it has not answered a SYN
	noWorse      context.Context // ends when the verdict gets worse
	worsen       context.CancelFunc
	avoidUntil   time.Time
	suspectUntil time.Time
}

// Start returns a pool that has tried once to look up each new name. It keeps what the last, if any, knew of addresses and health.
func (r *Registry) Start(name string, settings Settings, last *Pool) *Pool {
	p := &Pool{settings: settings, name: name, registry: r, addrs: map[string][]netip.Addr{}, changed: make(chan struct{})}
	p.running, p.stop = context.WithCancel(context.Background())
	p.balancer.Policy = settings.Balance
	resolver := r.Resolver
	if resolver == nil {
		resolver = names.System
	}
	var lookups sync.WaitGroup
	defer lookups.Wait()
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, e := range settings.Backends {
		if p.addrs[e.Address] = e.literal(); p.addrs[e.Address] != nil {
			continue
		}
		host, _ := e.split()
		known := last.addrsOf(e)
		p.addrs[e.Address] = known
		lookups.Go(func() { resolver.Follow(p.running, host, known, func(addrs []netip.Addr) { p.setAddrs(e, addrs) }) })
	}
	p.renew(last)
	return p
}

// Stop ends its look-ups and checks. A search that has begun goes on.
func (p *Pool) Stop() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.stop()
	p.registry.unlist(p.listed)
	p.listed = nil
}

func (p *Pool) addrsOf(e Entry) []netip.Addr {
	if p == nil {
		return nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.addrs[e.Address]
}

func (p *Pool) setAddrs(e Entry, addrs []netip.Addr) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.running.Err() == nil {
		p.addrs[e.Address] = addrs
		p.renew(nil)
	}
}

// renew makes the members fit the addresses. One that any entry retires is no member, whichever others have it.
func (p *Pool) renew(last *Pool) {
	var members []*Member
	var listed, retired []*Backend
	p.retired = map[string][]*Backend{}
	for _, e := range p.settings.Backends {
		_, port := e.split()
		for _, addr := range p.addrs[e.Address] {
			b := p.registry.list(netip.AddrPortFrom(addr, port))
			if listed = append(listed, b); e.Retire != 0 {
				retired, p.retired[e.Address] = append(retired, b), append(p.retired[e.Address], b)
				continue
			}
			m := p.member(e, b)
			if m == nil {
				m = p.newMember(e, b, last)
			}
			m.hasTwins, members = names.HasBothFamilies(p.addrs[e.Address]), append(members, m)
		}
	}
	members = slices.DeleteFunc(members, func(m *Member) bool { return slices.Contains(retired, m.Backend) })
	p.followMembers(members)
	p.registry.unlist(p.listed)
	p.members, p.listed = members, listed
	close(p.changed)
	p.changed = make(chan struct{})
}

func (p *Pool) member(e Entry, b *Backend) *Member {
	for _, m := range p.members {
		if m.Backend == b && m.entry.Address == e.Address {
			return m
		}
	}
	return nil
}

func (p *Pool) newMember(e Entry, b *Backend, last *Pool) *Member {
	m := &Member{Backend: b, pool: p, entry: e, suspected: make(chan struct{}, 1), option: balance.Option{Addr: b.addr, Weight: max(e.Weight, 1)}}
	m.noWorse, m.worsen = context.WithCancel(context.Background())
	if last != nil && p.settings.CheckInterval > 0 {
		last.mu.Lock()
		defer last.mu.Unlock()
		if was := last.member(e, b); was != nil {
			m.verdict, m.checked = was.verdict, was.checked
		}
	}
	return m
}

// Retired returns those of an entry's backends that still have pairs, if the pool retires it.
func (p *Pool) Retired(e Entry) []*Backend {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(p.retired[e.Address]), func(b *Backend) bool { return b.Pairs() == 0 })
}

// TLS returns the config for a new connection. The pool must have BackendTLS.
func (m *Member) TLS() *tls.Config {
	config := m.pool.settings.BackendTLS()
	if config.ServerName == "" {
		config.ServerName, _ = m.entry.split()
	}
	return config
}

// Has reports whether b is a member, in any health. One that is retired is not.
func (p *Pool) Has(b *Backend) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.ContainsFunc(p.members, func(m *Member) bool { return m.Backend == b })
}

// Keeps reports whether a connection to b should get another request: b is a member, and no other is in better health.
func (p *Pool) Keeps(b *Backend) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	at := slices.IndexFunc(p.members, func(m *Member) bool { return m.Backend == b })
	if at < 0 {
		return false
	}
	verdict := p.members[at].verdict
	return verdict == health.Up || !slices.ContainsFunc(p.members, func(m *Member) bool { return m.verdict < verdict })
}
