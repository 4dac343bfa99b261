package agent

import (
	"fmt"
	"net/netip"

	"github.com/tidewater/relay/internal/workerlink"
)

// maxChecked bounds how long one Check takes.
const maxChecked = 4096

// answerCheck lets a worker find out that a backend is not allowed before a client does.
func (s *workerServer) answerCheck(w *worker, check *workerlink.Check) error {
	if len(check.Backends) > maxChecked {
		return fmt.Errorf("a Check may name only %d backends", maxChecked)
	}
	var backends []netip.AddrPort
	for _, text := range check.Backends {
		backend, err := parseBackend(text)
		if err != nil {
			return fmt.Errorf("malformed Check: %w", err)
		}
		backends = append(backends, backend)
	}
	w.user = s.ops.users.withID(w.uid).name
	own := call(s.mail, func(l *loop) *dialer { return &l.dialer })
	if own == nil { // the agent is stopping
		return nil
	}
	dialer, answer := own.Dialer, &workerlink.Checked{SinceLapse: s.lapses.since()}
	if check.AnyUser && w.uid == root {
		dialer.Allowed = dialer.Allowed.ForAnyUser()
	}
	for i, backend := range backends {
		if dialer.Forbids(w.forEgress(), backend) {
			answer.Forbidden = append(answer.Forbidden, check.Backends[i])
		} else if own.firewall.Blocks(dialer, backend) {
			answer.Blocked = append(answer.Blocked, check.Backends[i])
		}
	}
	w.send(&workerlink.Message{Body: &workerlink.Message_Checked{Checked: answer}}, workerlink.NoFD)
	return nil
}
