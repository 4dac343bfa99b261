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

// retireBackends starts to send away the clients of each entry that is retired. Listeners that have the same one share its rate.
func (e *Edge) retireBackends(routes []*route) {
	begun := map[pool.Entry]bool{}
	for _, r := range routes {
		for _, entry := range r.entries() {
			if entry.Retire != 0 && !begun[entry] {
				begun[entry] = true
				sharing := slices.DeleteFunc(slices.Clone(routes), func(r *route) bool { return !slices.Contains(r.entries(), entry) })
				go e.sendAway(r.inUse, entry, sharing)
			}
		}
	}
}

func (r *route) entries() (all []pool.Entry) {
	for _, rule := range r.rules {
		all = append(all, rule.Backends...)
	}
	return all
}

func (e *Edge) sendAway(ctx context.Context, entry pool.Entry, routes []*route) {
	pace := rate.NewLimiter(entry.Retire, 1+int(entry.Retire/100)) // a timer is too coarse for each of thousands a second
	for ctx.Err() == nil {
		if retired := retiredIn(routes, entry); len(retired) > 0 {
			// A pair that reads HTTP may go to another backend while it waits for its turn.
			isDue := func(p *pair) bool { return retired.has(p) && e.pairs.has(p) && !p.client.socket.IsDelivering() }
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

// A retirement is the backends with pairs that each route retires by one entry.
type retirement map[*route][]*pool.Backend

func retiredIn(routes []*route, entry pool.Entry) retirement {
	retired := retirement{}
	for _, r := range routes {
		for _, rule := range r.rules {
			if backends := rule.pool.Retired(entry); len(backends) > 0 && slices.Contains(rule.Backends, entry) {
				retired[r] = append(retired[r], backends...)
			}
		}
	}
	return retired
}

// has spares a pair whose own rule still sends clients to its backend.
func (retired retirement) has(p *pair) bool {
	m, r := p.backend.Load(), p.listener.routeFor(p.client.conn)
	if m == nil || !slices.Contains(retired[r], m.Backend) {
		return false
	}
	own := r.poolOf(p.match())
	return own == nil || !own.Has(m.Backend)
}

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
}
