package edge

import (
	"context"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/tidewater/relay/proxy/edge/pool"
)

// retiredLook is how often a retired backend is looked at for pairs, since more may move here.
const retiredLook = time.Second

// retireBackends sends away the clients of each entry that is retired, until a call whose routes lack it. Listeners that have the same one share its rate.
func (e *Edge) retireBackends(routes []*route) {
	e.withPairs.Store(&routes)
	next := map[pool.Entry]context.CancelFunc{}
	for _, r := range routes {
		for _, entry := range r.entries() {
			if entry = (pool.Entry{Address: entry.Address, Retire: entry.Retire}); entry.Retire == 0 || next[entry] != nil {
				continue
			}
			if next[entry] = e.retirements[entry]; next[entry] == nil {
				ctx, cancel := context.WithCancel(e.patience)
				next[entry] = cancel
				go e.sendAway(ctx, entry)
			}
		}
	}
	for entry, cancel := range e.retirements {
		if next[entry] == nil {
			cancel()
		}
	}
	e.retirements = next
}

func (r *route) entries() (all []pool.Entry) {
	for _, rule := range r.rules {
		all = append(all, rule.Backends...)
	}
	return all
}

func (e *Edge) sendAway(ctx context.Context, entry pool.Entry) {
	pace := rate.NewLimiter(entry.Retire, 1+int(entry.Retire/100)) // a timer is too coarse for each of thousands a second
	for ctx.Err() == nil {
		routes := e.withPairs.Load()
		if retired := retiredIn(*routes, entry); len(retired) > 0 {
			// While a pair waits for its turn, there may be a reload, and one that reads HTTP may go to another backend.
			isDue := func(p *pair) bool {
				if now := e.withPairs.Load(); now != routes {
					routes, retired = now, retiredIn(*now, entry)
				}
				return retired.has(p) && e.pairs.has(p) && !p.client.socket.IsDelivering()
			}
			for _, p := range e.pairs.all() {
				if !isDue(p) {
					continue
				} else if pace.Wait(ctx) != nil {
					return
				} else if isDue(p) {
					p.listener.metrics.retired.Inc()
					p.end(wasRetired)
				}
			}
		}
		sleep(ctx, retiredLook)
	}
}

// A retirement is the backends with pairs that each rule's pool retires by one entry.
type retirement map[*pool.Pool][]*pool.Backend

func retiredIn(routes []*route, entry pool.Entry) retirement {
	retired := retirement{}
	for _, r := range routes {
		for _, rule := range r.rules {
			if backends := rule.pool.Retired(entry); len(backends) > 0 {
				retired[rule.pool] = backends
			}
		}
	}
	return retired
}

// has goes by the pair's own rule. If a reload has taken that away, any of its listener's rules will do.
func (retired retirement) has(p *pair) bool {
	m, r := p.backend.Load(), p.listener.routeFor(p.client.conn).forPairs()
	if m == nil {
		return false
	}
	retires := func(by *pool.Pool) bool { return slices.Contains(retired[by], m.Backend) }
	if own := r.poolOf(p.match()); own != nil {
		return retires(own) && !own.Has(m.Backend) // a name's former address may be another entry's now
	}
	return slices.ContainsFunc(r.rules, func(each *rule) bool { return retires(each.pool) })
}

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
}
