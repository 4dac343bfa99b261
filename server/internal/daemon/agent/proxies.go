package agent

import (
	"context"
	"strings"
	"unicode"

	"github.com/tidewater/relay/internal/workerlink"
	"github.com/tidewater/relay/server/internal/control/wire"
)

// These bound what a worker can make its agent remember, and an operator's terminal show.
const maxReportedBackends, maxReportedText = 1024, 256

// hearReport keeps a copy, so that nothing of the message's own memory stays.
func (s *reader) hearReport(w *worker, said *workerlink.Report) {
	kept := &workerlink.Report{Listen: printable(said.GetListen())}
	for _, b := range said.GetBackends()[:min(len(said.GetBackends()), maxReportedBackends)] {
		kept.Backends = append(kept.Backends, &workerlink.BackendReport{
			Route: printable(b.Route), Address: printable(b.Address), Health: b.Health, Backup: b.Backup, Connections: b.Connections,
		})
	}
	s.heard = append(s.heard, task{run: func(*loop) { w.report = kept }})
}

func printable(text string) string {
	return strings.Clone(strings.Map(func(r rune) rune {
		if unicode.IsPrint(r) {
			return r
		}
		return '?'
	}, text[:min(len(text), maxReportedText)]))
}

func (s *server) Proxies(context.Context, *wire.Empty) (*wire.ProxyReports, error) {
	reports := call(s.mail, func(l *loop) (reports []*wire.ProxyReport) {
		for _, w := range l.workers {
			if w.report.GetListen() != "" {
				reports = append(reports, &wire.ProxyReport{Pid: uint32(w.pid), Report: w.report})
			}
		}
		return reports
	})
	return &wire.ProxyReports{Reports: reports}, s.mail.ctx.Err()
}
