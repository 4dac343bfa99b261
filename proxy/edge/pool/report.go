package pool

import (
	"github.com/tidewater/relay/internal/workerlink"
	"github.com/tidewater/relay/proxy/edge/health"
)

// Report describes each backend for an operator, as one of this route. A name that has no address is down.
func (p *Pool) Report(route string) (all []*workerlink.BackendReport) {
	p.mu.Lock()
	defer p.mu.Unlock()
	add := func(e Entry, address string, pairs int64, is workerlink.BackendReport_Health) {
		all = append(all, &workerlink.BackendReport{Route: route, Address: address, Health: is, Backup: e.Backup, Connections: uint32(pairs)})
	}
	for _, m := range p.members {
		switch {
		case !m.checked:
			add(m.entry, m.text, m.Pairs(), workerlink.BackendReport_UNCHECKED)
		case m.verdict == health.Up && !m.unheard:
			add(m.entry, m.text, m.Pairs(), workerlink.BackendReport_UP)
		default:
			add(m.entry, m.text, m.Pairs(), workerlink.BackendReport_DOWN)
		}
	}
	for _, e := range p.settings.Backends {
		if len(p.addrs[e.Address]) == 0 {
			add(e, e.Address, 0, workerlink.BackendReport_DOWN)
		}
		for _, b := range p.retired[e.Address] {
			add(e, b.text, b.Pairs(), workerlink.BackendReport_RETIRED)
		}
	}
	return all
}
