//go:build linux

package worker

import (
	"google.golang.org/protobuf/proto"

	"github.com/tidewater/relay/internal/workerlink"
)

// reports are what a proxy tells operators through its agent. The listener's lock guards them.
type reports struct {
	last    *workerlink.Report
	takenBy *workerlink.Link // an older agent would drop the link for one
}

// Report is for relay-edge. It tells the agent, and any later one, unless nothing has changed. r must not be written to again.
func (l *Listener) Report(r *workerlink.Report) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !proto.Equal(r, l.reports.last) {
		l.reports.last = r
		l.sendReportLocked()
	}
}

func (l *Listener) noteAgentTakesReports(takes bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if takes {
		l.reports.takenBy = l.link
		l.sendReportLocked()
	}
}

func (l *Listener) sendReportLocked() {
	if l.reports.last != nil && l.reports.takenBy == l.link {
		l.sendLocked(&workerlink.Message{Body: &workerlink.Message_Report{Report: l.reports.last}})
	}
}
