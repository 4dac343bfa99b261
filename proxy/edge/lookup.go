package edge

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/tidewater/relay/proxy/edge/names"
	"github.com/tidewater/relay/proxy/edge/pool"
)

// startWait is how long names may hold up a process that serves nobody yet.
const startWait = 5 * time.Second

// Names are those of some routes' backends, by host. The edge keeps their addresses at least until they are released.
type Names map[string]*names.Follower

// LookUp waits for the first look-up of each name that is new to the edge.
func (e *Edge) LookUp(routes []Route) Names {
	all := Names{}
	for _, r := range routes {
		for _, rule := range r.AllRules() {
			for _, host := range rule.Names() {
				if all[host] == nil {
					all[host] = e.backends.Names.Follow(host, func() {})
				}
			}
		}
	}
	ctx := context.Background()
	if e.listeners == nil {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, e.made.Add(startWait))
		defer cancel()
	}
	for _, f := range all {
		f.Await(ctx)
	}
	return all
}

// Addrs returns those of an entry of the routes.
func (n Names) Addrs(e pool.Entry) []netip.AddrPort { return e.Addrs(n) }

// Release ends the look-ups that no pool needs.
func (n Names) Release() {
	for _, f := range n {
		f.Stop()
	}
}

// checkNames refuses a reload that would give a rule a backend with no address. A process that is starting has nothing better to serve by.
// A name that is in use already is no worse in another rule, if that has some backend with an address.
func (e *Edge) checkNames(routes []Route, found Names) error {
	if e.listeners == nil {
		return nil
	}
	serves := func(entry pool.Entry) bool { return entry.Retire == 0 && len(found.Addrs(entry)) > 0 }
	for _, r := range routes {
		for _, rule := range r.AllRules() {
			last := e.current(r.Listen).poolOf(rule.Match)
			for _, entry := range rule.Backends {
				switch {
				case entry.Retire != 0 || serves(entry), last != nil && last.Follows(entry.Name()):
				case e.follows(entry.Name()) && slices.ContainsFunc(rule.Backends, serves):
				default:
					return fmt.Errorf("backend: %s has no address just now; reload once it has one", entry.Address)
				}
			}
		}
	}
	return nil
}

func (e *Edge) follows(host string) bool {
	for listen := range e.listeners {
		if slices.ContainsFunc(e.current(listen).rules, func(r *rule) bool { return r.pool.Follows(host) }) {
			return true
		}
	}
	return false
}
