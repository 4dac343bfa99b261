package edge

import (
	"slices"
	"strings"
	"time"

	"github.com/tidewater/relay/internal/worker"
	"github.com/tidewater/relay/internal/workerlink"
)

const reportInterval = time.Second

// keepReporting tells the agent of l's backends, until l has retired.
func (l *listener) keepReporting() {
	base, ok := worker.Beneath(l.Listener).(interface{ Report(*workerlink.Report) })
	if !ok {
		return
	}
	for e := l.edge; e.patience.Err() == nil; sleep(e.patience, reportInterval) {
		r := l.route.Load()
		if r.inUse.Err() != nil && l.route.Load() == r {
			return
		}
		report := new(workerlink.Report) // which shows nothing, if a reload has removed l
		if slices.Contains(*e.serving.Load(), l) {
			report.Listen = l.name
		}
		for _, rule := range r.rules {
			report.Backends = append(report.Backends, rule.pool.Report(rule.name())...)
		}
		base.Report(report)
	}
}

// name is what the rule asks for, as in "chat.example.com/ws".
func (r *rule) name() string {
	if r.SNI == "" {
		return r.Host + r.Path
	}
	return strings.TrimSpace("sni " + r.SNI + " " + r.Host + r.Path)
}
