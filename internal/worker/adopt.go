//go:build linux

package worker

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/internal/workerlink"
)

// maxChecks bounds the goroutines that a CheckState which hangs can pile up.
const maxChecks = 16384

const reasonCalledOff = "the move was called off while its state was being checked"

// An arrival is the legs that have come before their Adopt.
type arrival struct {
	legs []*workerlink.Leg
	fds  []int
}

// adopt handles an Adopt, and takes over the descriptors.
func (l *Listener) adopt(m *workerlink.Adopt, fd int, with arrival) {
	var check func([]byte) error
	stacked := l.stacked.Load() // first, or the check could be an earlier one
	s, err := l.unpackGroup(m, fd, with)
	if err == nil {
		check, err = l.admit(s)
	}
	if err != nil {
		closeAll(append(with.fds, fd))
		l.refuse(m, err)
		return
	}
	if !s.resumed && len(s.saved) == 0 || s.closed || check == nil && CheckLayer(nil, s.saved) == nil {
		s.vote()
		return
	}
	resumed := s.resumed
	l.checks.Add(1)
	l.pool.Go(func() {
		defer l.checks.Add(-1)
		if err := runCheck(check, m.GetCargo().GetState(), stacked, resumed); err != nil {
			s.dropIf(func() bool { return s.state == offered }, func() { l.refuse(m, err) })
		} else if !s.vote() {
			// From this the agent learns how long the check takes.
			l.send(declinedMessage(m.GetHandoff(), m.GetSocket(), reasonCalledOff))
		}
	})
}

func (l *Listener) unpackGroup(m *workerlink.Adopt, fd int, with arrival) (*socket, error) {
	s, err := l.unpack(m, fd)
	if err != nil || len(with.legs) == 0 && m.GetGroupService() == "" {
		return s, err
	}
	service, err := netip.ParseAddrPort(cmp.Or(m.GetGroupService(), m.GetService()))
	if err != nil {
		return nil, err
	}
	s.group = &group{members: []*socket{s}, service: service}
	for i, sent := range with.legs {
		leg, err := l.unpackLeg(sent, with.fds[i])
		if err != nil {
			return nil, err
		}
		s.addLeg(leg)
	}
	return s, nil
}

func (l *Listener) unpackLeg(m *workerlink.Leg, fd int) (*socket, error) {
	return l.unpack(&workerlink.Adopt{
		Socket: m.GetSocket(), Client: m.GetBackend(), Service: m.GetEgress(), Cargo: m.GetCargo(), Ticket: m.GetTicket(),
	}, fd)
}

func (l *Listener) unpack(m *workerlink.Adopt, fd int) (*socket, error) {
	client, clientErr := netip.ParseAddrPort(m.GetClient())
	service, serviceErr := netip.ParseAddrPort(m.GetService())
	if err := errors.Join(clientErr, serviceErr, unix.SetNonblock(fd, true)); err != nil {
		return nil, err
	}
	s := newSocket(l, fd, m.GetSocket(), client, service)
	s.handoff, s.ticket, s.adopted = m.GetHandoff(), m.GetTicket(), true
	cargo := m.GetCargo()
	s.saved, s.unread, s.unflushed = cargo.GetState(), cargo.GetUnread(), cargo.GetUnflushed()
	s.resumed, s.closed, s.discarded = cargo.GetResumed(), cargo.GetClosed(), cargo.GetDiscarded()
	s.touched, s.warned = !cargo.GetUntouched(), cargo.GetWarned()
	s.touched = s.touched || l.pairs && s.closed // an older edge has left it to end with a FIN, unlike this listener's clients
	s.writeClosed = cargo.GetWriteClosed() || s.closed
	if errno := cargo.GetFailure(); errno != 0 {
		s.broken = unix.Errno(errno)
	}
	if len(s.unflushed) > 0 {
		s.patience, s.ahead = max(time.Duration(cargo.GetPatience()), 0), cargo.GetAhead()
	}
	if cargo != nil && cargo.Linger != nil {
		s.ownLinger = &unix.Linger{Onoff: 1, Linger: cargo.GetLinger()}
	} else if len(s.unflushed) > 0 {
		s.ownLinger = &unix.Linger{}
	}
	return s, nil
}

// admit adds an offered group if there is room, and returns the check to run.
func (l *Listener) admit(s *socket) (func([]byte) error, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case l.stationary.Load():
		return nil, errors.New(reasonStationary)
	case l.phase != listening:
		return nil, errors.New("the worker is retiring")
	case slices.ContainsFunc(s.members(), func(m *socket) bool { return l.sockets[m.cookie] != nil }):
		return nil, errors.New("the worker already holds this socket")
	case !hasRoomFor(max(len(s.members()), l.place())):
		return nil, errFull
	case l.checks.Load() >= maxChecks:
		return nil, errors.New("too many checks of state are unfinished")
	}
	for _, m := range s.members() {
		l.addLocked(m)
	}
	return l.check, nil
}

// runCheck vets only the layer of a connection that no application has served, since that has no state of an application.
func runCheck(check func([]byte) error, state []byte, stacked, resumed bool) (err error) {
	defer func() {
		if p := recover(); p != nil {
			err = fmt.Errorf("the check of its state panicked: %v", p)
		}
	}()
	if stacked {
		err = CheckLayer(check, state)
	}
	if err != nil || !resumed || check == nil {
		return err
	}
	return check(state)
}

func (l *Listener) refuse(m *workerlink.Adopt, reason error) {
	l.config.Logger.Warn("relay: refused a connection's move here", "client", m.GetClient(), "reason", reason)
	l.send(declinedMessage(m.GetHandoff(), m.GetSocket(), reason.Error()))
}

// vote accepts an Adopt, unless it has been called off meanwhile. It takes mu.
func (s *socket) vote() (voted bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if voted = s.state == offered; voted {
		s.enter(lent)
		s.listener.send(adoptedMessage(s))
	}
	return voted
}
