//go:build linux

package worker

import (
	"fmt"
	"net"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/internal/workerlink"
)

// The longest wait is short because suspended connections stall until the agent
// is back, and trying a Unix socket costs next to nothing.
const minRedial, maxRedial = 5 * time.Millisecond, 200 * time.Millisecond

// keepLinked keeps a link to the agent until the listener's last socket has gone.
func (l *Listener) keepLinked() {
	pause, lastProblem := minRedial, ""
	for {
		began := time.Now()
		err := l.runLink()
		if time.Since(began) > maxRedial {
			pause, lastProblem = minRedial, ""
		}
		if !l.rest(pause) {
			return
		}
		if err.Error() != lastProblem {
			l.config.Logger.Warn("relay: no link to the agent, so connections cannot move for now", "error", err)
		}
		pause, lastProblem = min(2*pause, maxRedial), err.Error()
	}
}

// rest waits, and reports whether a link is still wanted. Meanwhile it keeps
// the last link's descriptor from going to a client.
func (l *Listener) rest(pause time.Duration) bool {
	if spare, err := unix.Eventfd(0, unix.EFD_CLOEXEC); err == nil {
		defer unix.Close(spare)
	}
	select {
	case <-l.emptied:
		return false
	case <-time.After(pause):
		return true
	}
}

// runLink opens one link, and returns the error that ends it.
func (l *Listener) runLink() error {
	c, err := net.DialUnix("unix", nil, &net.UnixAddr{Net: "unix", Name: l.config.Agent})
	if err != nil {
		if !l.linked.Load() && !l.noAgent.Swap(true) {
			l.reviewAll()
		}
		return err
	}
	if err := l.sayHello(c); err != nil {
		_ = c.Close()
		return err
	}
	link := workerlink.New(c)
	l.greet(link)
	defer l.unlink(link)
	var next arrival
	defer func() { closeAll(next.fds) }()
	for {
		m, fd, err := link.Receive()
		if err != nil {
			return err
		}
		if err := l.handle(m, fd, &next); err != nil {
			return err
		}
	}
}

// sayHello shows the listening socket, if it is still open, as proof of the port.
func (l *Listener) sayHello(c *net.UnixConn) (err error) {
	raw, _ := l.file.SyscallConn() // fails only for a nil file
	show := func(fd uintptr) { err = workerlink.SendFirst(c, helloMessage(l, true), int(fd)) }
	if raw.Control(show) != nil {
		return workerlink.SendFirst(c, helloMessage(l, false), workerlink.NoFD)
	}
	return err
}

// greet tells a new agent about every socket. It can read their handoff fields
// without their locks: those change only at an agent's request, and unlink has
// withdrawn every request of the last one.
func (l *Listener) greet(link *workerlink.Link) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.open == 0 {
		_ = link.Close()
		return
	}
	l.link = link
	l.dialer.restart(maxProbeWait)
	l.linked.Store(true)
	l.noAgent.Store(false)
	for _, s := range l.sockets {
		if s.standsForGroup() {
			l.sendLocked(openedMessage(s))
		}
	}
	for _, s := range l.sockets {
		if s.suspended() && s.standsForGroup() {
			for _, leg := range s.legs() {
				_ = link.Show(legMessage(leg, nil), leg.fd)
			}
			_ = link.Show(suspendedMessage(s), s.fd)
		}
	}
	l.sendLocked(readyMessage(l))
	if l.retired {
		l.sendLocked(retireMessage())
	}
}

func (l *Listener) unlink(link *workerlink.Link) {
	for _, s := range l.held() {
		s.agentLost()
	}
	l.mu.Lock()
	l.link = nil
	unanswered := l.dialer.restart(maxRelinkWait)
	l.mu.Unlock()
	for _, d := range unanswered {
		d.finish(nil, errLinking)
	}
	l.giveUpReceipts()
	_ = link.Close()
}

func (l *Listener) handle(m *workerlink.Message, fd int, next *arrival) error {
	switch body := m.GetBody().(type) {
	case *workerlink.Message_Yield:
		if len(body.Yield.GetArrived()) > 0 {
			l.reportArrived(body.Yield)
		} else if body.Yield.GetListKept() {
			go l.reportKept(body.Yield)
		} else if s := l.lookup(body.Yield.GetSocket()); s != nil {
			s.ask(body.Yield)
		} else {
			// The agent takes this to mean that every client that has left the kernel's queue has been reported.
			l.acceptTurn.Lock()
			l.send(declinedMessage(body.Yield.GetHandoff(), body.Yield.GetSocket(), reasonUnknown))
			l.acceptTurn.Unlock()
		}
	case *workerlink.Message_Adopt:
		l.adopt(body.Adopt, fd, *next)
		*next = arrival{}
	case *workerlink.Message_Leg:
		next.legs, next.fds = append(next.legs, body.Leg), append(next.fds, fd)
	case *workerlink.Message_Dialed:
		return l.hearDialed(body.Dialed, fd)
	case *workerlink.Message_Resume:
		if s := l.lookup(body.Resume.GetSocket()); s != nil {
			s.resume(body.Resume.GetHandoff(), body.Resume.GetEpoch())
		}
	case *workerlink.Message_Release:
		if s := l.lookup(body.Release.GetSocket()); s != nil {
			if body.Release.GetReceipt() {
				l.expectReceipt(body.Release.GetHandoff())
			}
			s.release(body.Release.GetHandoff())
		}
	case *workerlink.Message_Receipt:
		l.hearReceipt(body.Receipt)
	case *workerlink.Message_Vips:
		if len(body.Vips.GetAddresses()) > 0 {
			l.vips.Store(&body.Vips.Addresses)
			l.reviewAll()
		}
		l.noteAgentDials(body.Vips.GetDials())
	case *workerlink.Message_Evict:
		if s := l.lookup(body.Evict.GetSocket()); s != nil {
			s.evict()
		}
	case *workerlink.Message_Draining:
		l.announceDrain()
	case *workerlink.Message_Rejected:
		return fmt.Errorf("the agent rejected this worker: %s", body.Rejected.GetReason())
	default:
		if fd != workerlink.NoFD {
			_ = unix.Close(fd)
		}
		return fmt.Errorf("the agent sent %T, which only a worker may", body)
	}
	return nil
}

// send tells the agent, if there is one. A failure ends the link, and the next
// greeting makes up for whatever was missed.
func (l *Listener) send(m *workerlink.Message) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.sendLocked(m)
}

func (l *Listener) sendLocked(m *workerlink.Message) {
	if l.link != nil {
		_ = l.link.Send(m, workerlink.NoFD)
	}
}

// give answers a pending Yield, whose link is therefore still there, and takes over fds.
func (l *Listener) give(s *socket, fds []int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for i, leg := range s.legs() {
		_ = l.link.Give(legMessage(leg, cargoOf(leg)), fds[1+i])
	}
	_ = l.link.Give(yieldedMessage(s), fds[0])
}
