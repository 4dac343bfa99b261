package pool

import (
	"maps"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/tidewater/relay/proxy/edge/metric"
	"github.com/tidewater/relay/proxy/edge/names"
)

var (
	pairsNow      = metric.Gauge("backend_connections", "This worker's connections to a backend, with those being dialled.", "backend")
	downNow       = metric.Gauge("backend_down", "Listeners whose health checks say that a backend is down.", "backend")
	failuresTotal = metric.Counter("backend_failures_total", "Dials and TLS handshakes that failed, apart from health checks.", "backend")
)

// A Backend is one address. It is shared by all pools, and outlasts a reload.
type Backend struct {
	addr  netip.AddrPort
	text  string
	pairs atomic.Int64 // those that are dialling it too
	pools int          // that list it, under the registry's lock
	// guests has a key for each Entry.Address that has stood for it, under the same lock.
	// The value is what a pair that moved here has, since no pool chose for it.
	guests    map[string]*Member
	forbidden atomic.Bool // the agent would refuse to dial it
	blocked   atomic.Bool // the host's firewall would let no leg out to it

	pairsNow, downNow prometheus.Gauge
	failures          prometheus.Counter
	warnings          rate.Sometimes
}

// Address is its IP address and port.
func (b *Backend) Address() string { return b.text }

// Pairs counts those that it has, or that are dialling it.
func (b *Backend) Pairs() int64 { return b.pairs.Load() }

// SetForbidden says whether the agent would refuse to dial it. A check needs no permission, so it cannot tell.
func (b *Backend) SetForbidden(is bool) { b.forbidden.Store(is) }

// IsForbidden returns what was last set.
func (b *Backend) IsForbidden() bool { return b.forbidden.Load() }

// SetBlocked says whether the host's firewall stops its legs. A check leaves from another address, so it cannot tell.
func (b *Backend) SetBlocked(is bool) { b.blocked.Store(is) }

// refusal says why no leg to it can be made, if the agent has said so.
func (b *Backend) refusal() error {
	switch {
	case b.IsForbidden():
		return errForbidden
	case b.blocked.Load():
		return errBlocked
	}
	return nil
}

// Release stops counting a pair.
func (b *Backend) Release() { b.count(-1) }

func (b *Backend) count(more int64) {
	b.pairs.Add(more)
	b.pairsNow.Add(float64(more))
}

// A Registry has every backend that a pool lists, or that has pairs. Its zero value is ready to use.
type Registry struct {
	Names names.Book

	mu       sync.Mutex
	backends map[netip.AddrPort]*Backend
}

// Arrive counts a pair that has moved here, and was dialled for an entry with the address listedAs.
func (r *Registry) Arrive(addr netip.AddrPort, listedAs string) *Member {
	r.mu.Lock()
	defer r.mu.Unlock()
	b := r.at(addr)
	b.count(1)
	return b.guest(listedAs)
}

func (b *Backend) guest(listedAs string) *Member {
	if b.guests[listedAs] == nil {
		b.guests[listedAs] = &Member{Backend: b, listedAs: listedAs}
	}
	return b.guests[listedAs]
}

// knownAs returns the backends for which an entry's address stands or has stood, in order.
func (r *Registry) knownAs(address string) (all []*Backend) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, b := range r.backends {
		if b.guests[address] != nil {
			all = append(all, b)
		}
	}
	slices.SortFunc(all, func(a, b *Backend) int { return a.addr.Compare(b.addr) })
	return all
}

// Listed returns the backends that some pool lists.
func (r *Registry) Listed() []*Backend {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.DeleteFunc(slices.Collect(maps.Values(r.backends)), func(b *Backend) bool { return b.pools == 0 })
}

func (r *Registry) at(addr netip.AddrPort) *Backend {
	if b := r.backends[addr]; b != nil {
		return b
	}
	if r.backends == nil {
		r.backends = map[netip.AddrPort]*Backend{}
	}
	text := addr.String()
	b := &Backend{addr: addr, text: text, guests: map[string]*Member{}, warnings: rate.Sometimes{Interval: 10 * time.Second}}
	b.pairsNow, b.downNow, b.failures = pairsNow.WithLabelValues(text), downNow.WithLabelValues(text), failuresTotal.WithLabelValues(text)
	r.backends[addr] = b
	return b
}

func (r *Registry) list(addr netip.AddrPort, as string) *Backend {
	r.mu.Lock()
	defer r.mu.Unlock()
	b := r.at(addr)
	b.guest(as)
	b.pools++
	return b
}

// unlist also forgets the backends that nothing needs, since a name may have new addresses for ever.
func (r *Registry) unlist(gone []*Backend) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, b := range gone {
		b.pools--
	}
	for addr, b := range r.backends {
		if b.pools == 0 && b.Pairs() == 0 {
			delete(r.backends, addr)
			pairsNow.DeleteLabelValues(b.text)
			downNow.DeleteLabelValues(b.text)
			failuresTotal.DeleteLabelValues(b.text)
		}
	}
}
