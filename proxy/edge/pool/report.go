package pool

import (
	"github.com/tidewater/relay/internal/workerlink"
	"github.com/tidewater/relay/proxy/edge/health"
)

// Report describes each backend for an operator, as one of this route. A name that has no address is down.
func (p *Pool) Report(route string) (all []*workerlink.BackendReport) {
	p.mu.Lock()
	defer p.mu.Unlock()
	add := func(backup bool, address string, pairs int64, is workerlink.BackendReport_Health) {
		all = append(all, &workerlink.BackendReport{Route: route, Address: address, Health: is, Backup: backup, Connections: uint32(pairs)})
	}
	for _, m := range p.members {
		switch {
		case m.refusal() != nil:
			add(m.backup, m.text, m.Pairs(), workerlink.BackendReport_DOWN)
		case !m.checked:
			add(m.backup, m.text, m.Pairs(), workerlink.BackendReport_UNCHECKED)
		case m.verdict == health.Up && !m.unheard:
			add(m.backup, m.text, m.Pairs(), workerlink.BackendReport_UP)
		default:
			add(m.backup, m.text, m.Pairs(), workerlink.BackendReport_DOWN)
		}
	}
	for _, e := range p.settings.Backends {
		if len(e.Addrs(p.names)) == 0 {
			add(e.Backup, e.Address, 0, workerlink.BackendReport_DOWN)
		}
		if e.Retire == 0 {
			continue
		}
		for _, b := range p.registry.knownAs(e.Address) {
			add(e.Backup, b.text, b.Pairs(), workerlink.BackendReport_RETIRED)
		}
	}
	return all
}
