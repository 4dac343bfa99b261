//go:build linux

package worker

import (
	"cmp"
	"errors"
	"net/netip"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/internal/poll"
	"github.com/tidewater/relay/internal/workerlink"
)

// A Dial may have no answer because the backend is slow, or because the agent is stopped. So after
// probeInterval the agent is sent one that it must refuse at once, and has maxProbeWait to do so.
const probeInterval, maxProbeWait = time.Second, 4 * time.Second

// maxRelinkWait is how long after an agent's end dials wait for the next, so that a restart pins no client.
const maxRelinkWait = probeInterval + maxProbeWait

// A refusal is why the agent has made no leg.
type refusal struct {
	kind   workerlink.Dialed_Refusal
	reason string
	errno  unix.Errno
	passes bool // it ends by itself, with no move
}

func (r refusal) Error() string     { return r.reason }
func (r refusal) Is(err error) bool { return r.errno != 0 && errors.Is(r.errno, err) }
func (r refusal) Timeout() bool     { return r.errno.Timeout() }

var (
	errNoAgent     = refusal{kind: workerlink.Dialed_NO_ADDRESS, reason: "there was no agent"}
	errSilentAgent = refusal{kind: workerlink.Dialed_NO_ADDRESS, reason: "the agent did not answer"}
	errOldAgent    = refusal{kind: workerlink.Dialed_NO_ADDRESS, reason: "the agent was too old to dial"}
	errStationary  = refusal{kind: workerlink.Dialed_NO_ADDRESS, reason: reasonStationary}
	errLinking     = refusal{kind: workerlink.Dialed_MOVING, reason: "the agent had yet to answer", passes: true}
	errCrowded     = refusal{kind: workerlink.Dialed_MOVING, reason: "its closed connections to backends had yet to end", passes: true}
)

// A dialer is what a listener knows of dials on its present link. The listener's lock guards it.
type dialer struct {
	pending     map[uint64]*dial
	lastRequest uint64
	greeted     bool      // the agent has answered Hello
	able        bool      // and said that it dials
	due         time.Time // when to give up on the agent, if it owes an answer
}

func (d *dialer) agentIsSilent() bool { return poll.HasPassed(d.due) }

// restart is for the start or the end of a link. An agent that keeps rejecting the worker gains no time by that.
func (d *dialer) restart(patience time.Duration) (unanswered map[uint64]*dial) {
	unanswered = d.pending
	*d = dialer{pending: map[uint64]*dial{}, due: cmp.Or(d.due, time.Now().Add(patience))}
	return unanswered
}

func (l *Listener) noteAgentDials(able bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.dialer.greeted, l.dialer.able, l.dialer.due = true, able, time.Time{}
}

// sendDial is called with the client's lock held, so that no Dial follows its Yielded.
func (l *Listener) sendDial(d *dial) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	s := d.client.socket
	if s.group == nil {
		s.group = &group{members: []*socket{s}, service: s.service.Value()}
	}
	switch {
	case l.stationary.Load():
		return errStationary
	case l.link == nil && (l.noAgent.Load() || l.dialer.agentIsSilent()):
		return errNoAgent
	case l.dialer.agentIsSilent():
		return errSilentAgent
	case !l.dialer.greeted:
		return errLinking
	case !l.dialer.able:
		return errOldAgent
	case s.group.isCrowded():
		return errCrowded
	}
	l.dialer.lastRequest++
	l.dialer.pending[l.dialer.lastRequest] = d
	l.sendLocked(dialMessage(l.dialer.lastRequest, s.cookie, d.backend))
	return nil
}

func (l *Listener) probeAgent(backend netip.AddrPort) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.dialer.agentIsSilent() {
		return errSilentAgent
	}
	if l.dialer.able && l.dialer.due.IsZero() {
		l.dialer.due = time.Now().Add(maxProbeWait)
		l.sendLocked(dialMessage(0, 0, backend))
	}
	return nil
}

// hearDialed handles a Dialed, and takes over fd.
func (l *Listener) hearDialed(m *workerlink.Dialed, fd int) error {
	l.mu.Lock()
	d := l.dialer.pending[m.GetRequest()]
	delete(l.dialer.pending, m.GetRequest())
	l.dialer.due = time.Time{}
	l.mu.Unlock()
	if m.GetLeg() == nil {
		if d != nil {
			d.finish(nil, refusal{kind: m.GetRefusal(), reason: m.GetReason(), errno: unix.Errno(m.GetErrno())})
		}
		return nil
	}
	e := m.GetLeg().Entry(fd)
	leg, err := l.unpack(0, &e)
	if d == nil {
		err = errors.New("the agent answered a Dial that was never sent")
	} else {
		d.finish(leg, err)
	}
	if err != nil {
		workerlink.CloseDescriptor(fd)
	}
	return err
}
