//go:build linux

package worker

import (
	"time"

	"github.com/tidewater/relay/internal/workerlink"
)

// reportKept answers the Yield of a dry run, or of a drain that has moved sockets here. It lists the sockets that would decline a real one, and disturbs none.
func (l *Listener) reportKept(y *workerlink.Yield) {
	stayedSince := time.Since(processStart) - time.Duration(y.GetStayedFor())
	m := declinedMessage(y)
	byReason := map[string]*workerlink.Kept{}
	for _, s := range l.held() {
		s.mu.Lock()
		reason := s.keptBecause(stayedSince)
		if s.standing() == resuming {
			m.GetDeclined().Resuming++
		}
		if s.listsAsDelivering() {
			m.GetDeclined().Delivering = append(m.GetDeclined().Delivering, s.cookie)
		}
		s.mu.Unlock()
		if reason == "" {
			continue
		}
		if byReason[reason] == nil {
			byReason[reason] = &workerlink.Kept{Reason: workerlink.Sendable(reason), ForNow: reason == reasonStaying}
			m.GetDeclined().Kept = append(m.GetDeclined().Kept, byReason[reason])
		}
		byReason[reason].Sockets = append(byReason[reason].Sockets, s.cookie)
	}
	l.send(m)
}

// keptBecause leaves out a layer's handshake, which a drain gives only so long.
func (s *socket) keptBecause(stayedSince time.Duration) string {
	switch c := s.conn; {
	case c == nil || s != s.first():
		return ""
	case c.dismissible && s.group == nil && c.stayedAt > stayedSince:
		return ""
	case s.pinnedBecause() != "":
		return s.pinnedBecause()
	case !c.told && s.listener.keepsServed():
		return reasonClosed
	case c.stays > 0 && c.greeting == nil && c.stayedAt <= stayedSince:
		return reasonStaying
	}
	return ""
}
