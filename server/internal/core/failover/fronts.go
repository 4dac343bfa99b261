package failover

import (
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/core/fleet"
)

// A front may go with a gateway, as when they share a host or a zone. A death passes over a front that has no
// report in the store, if no front that has one hears it. Should it be only cut off, its word has ceased to be
// enough for a lease by the time that its report has gone: see bpf/liveness/standing.h.

// leftOver is how long a report may outlive its front: its lease in the store, which an election renews.
const leftOver = 7 * time.Second

type otherFronts struct {
	missed map[string]int // rounds in a row
	silent []string
	absent []string // in the last evidence
	lost   []string // as last reported
}

// MissFronts names the other fronts whose kernels this one does not hear, in order.
func (d *Detector) MissFronts(names []string) { d.fronts.silent = names }

// review reports whether it has given up on one more, whose last lease may have only just begun.
func (o *otherFronts) review(m fleet.Members, last Evidence) (more bool) {
	if last.Fronts != nil {
		o.absent = last.Absent()
	}
	dying := slices.ContainsFunc(m.Gateways, func(g fleet.Gateway) bool { return g.Life == fleet.Dying })
	before := o.lost
	o.lost = nil
	for _, name := range o.silent {
		// Until a lease is to run out it need not wait for the evidence, which a verdict checks anyway.
		if !dying || slices.Contains(o.absent, name) {
			o.lost, more = append(o.lost, name), more || !slices.Contains(before, name)
		}
	}
	return more
}

// count returns those that have only just fallen silent.
func (o *otherFronts) count() (names []string) {
	before := o.missed
	o.missed = make(map[string]int, len(o.silent))
	for _, name := range o.silent {
		if o.missed[name] = before[name] + 1; o.missed[name] <= rounds(leftOver) && slices.Contains(o.lost, name) {
			names = append(names, name)
		}
	}
	return names
}

// PassesOver reports whether a death goes without a front: no other hears it, even by way of the routers.
func (e Evidence) PassesOver(front string) bool {
	waits := func(r *Report) bool { return r != nil && !slices.Contains(r.Lost, front) }
	return e.Fronts[front] == nil && len(e.Absent()) < len(e.Fronts) && len(e.where(waits)) == 0
}

// areLeftOver reports whether those fronts' reports all seem to have outlived them. One that was only cut from this one would have said so.
func (h Hearing) areLeftOver(e Evidence, fronts []string) bool {
	return !slices.ContainsFunc(fronts, func(name string) bool { return !slices.Contains(h.JustLost, name) || len(e.Fronts[name].Lost) > 0 })
}

// KnowsDeaths reports whether a front that has seen those members refuses every gateway that the stored ones say it should.
func KnowsDeaths(seen, stored fleet.Members) bool {
	return slices.EqualFunc(seen.Gateways, stored.Gateways, func(a, b fleet.Gateway) bool { return a.Peer == b.Peer && a.Life == b.Life })
}
