package agent

import (
	"context"
	"errors"
	"net/netip"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/internal/sockets"
	"github.com/tidewater/relay/internal/workerlink"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/daemon/agent/host"
	"github.com/tidewater/relay/server/internal/kernel/repair"
)

// dialer is the loop's part in opening legs.
type dialer struct {
	egress  host.Egress
	allowed Backends
	made    map[handoff.ID]*socket // from Connected until Dialed
}

func (l *loop) connect(a handoff.Connect) {
	w := l.workers[a.Dial.Worker]
	if refusal := l.refuseDial(w, a.Flow); refusal.Given() {
		l.queued = append(l.queued, handoff.Connected{ID: a.ID, Failed: refusal})
		return
	}
	l.background.Go(func() {
		ctx, cancel := context.WithTimeout(l.mail.ctx, handoff.ConnectTimeout)
		defer cancel()
		fd, err := l.dialer.egress.Connect(ctx, a.Flow, w.prepareLeg)
		if err != nil {
			failed := handoff.Connected{ID: a.ID, Failed: dialTrouble(a.Flow.Client, err), Taken: errors.Is(err, repair.ErrTaken)}
			l.mail.send(task{run: func(l *loop) { l.step(failed) }})
			return
		}
		cookie, _ := l.ops.fds.Cookie(fd) // every socket has one
		l.ops.fds.Chown(fd, w.uid)
		l.mail.send(task{abandon: func() { l.ops.fds.Close(fd) }, run: func(l *loop) {
			l.dialer.made[a.ID] = &socket{fd: fd, user: w.uid}
			l.searcher.noteLegs(handoff.Leg{Flow: a.Flow})
			l.step(handoff.Connected{ID: a.ID, Socket: socketID(w.port, cookie)})
		}})
	})
}

func (w *worker) prepareLeg(fd int) {
	if w.pairs {
		sockets.PrepareForPair(fd)
	}
}

func (l *loop) refuseDial(w *worker, f steering.Flow) reason.Reason {
	switch backend := f.Client; {
	case w == nil:
		return reason.NoWorker.Because("its worker has left")
	case !l.layout.Steers(f) || l.isOnGateway(backend.Addr()):
		// The egress addresses are every gateway's own, so its answers would never leave it.
		return reason.NoAddress.Becausef("the backend %v is on a gateway, which no egress address can reach", backend)
	case !l.dialer.allowed.allow(w, backend):
		return reason.Other.Becausef("%s may not dial %v: add it to the agent's --allow-backend", w.user, backend)
	}
	return reason.Reason{}
}

func (l *loop) isOnGateway(addr netip.Addr) bool {
	_, found := l.memory.Read().Members.At(addr)
	return found || l.own.has(addr)
}

func dialTrouble(backend netip.AddrPort, err error) reason.Reason {
	switch {
	case errors.Is(err, repair.ErrTaken), errors.Is(err, unix.EADDRNOTAVAIL):
		return reason.NoAddress.For(err)
	case errors.Is(err, context.DeadlineExceeded):
		return reason.Timeout.Becausef("%v does not answer, or has no route to the egress addresses", backend)
	}
	return socketTrouble(err)
}

// dialed answers a worker's Dial.
func (l *loop) dialed(a handoff.Dialed) {
	answer, sent := &workerlink.Dialed{Request: a.Dial.Request, Reason: a.Refused.Text}, workerlink.NoFD
	made := l.dialer.made[a.ID]
	delete(l.dialer.made, a.ID)
	defer l.ops.closeLater(made)
	switch a.Refused.Code {
	case reason.None:
		answer.Leg, sent = legMessage(a.Leg.Socket, a.Leg.Flow), made.fd
	case reason.Moving, reason.Overload:
		answer.Refusal = workerlink.Dialed_MOVING
	case reason.NoAddress:
		answer.Refusal = workerlink.Dialed_NO_ADDRESS
	default:
		answer.Errno = uint32(errnoOf(a.Refused))
	}
	l.workers[a.Dial.Worker].send(&workerlink.Message{Body: &workerlink.Message_Dialed{Dialed: answer}}, sent)
}

// errnoOf returns the error of connect that a reason quotes, or zero.
func errnoOf(why reason.Reason) unix.Errno {
	if why.Code == reason.Timeout {
		return unix.ETIMEDOUT
	}
	for _, errno := range []unix.Errno{unix.ECONNREFUSED, unix.ECONNRESET, unix.EHOSTUNREACH, unix.ENETUNREACH, unix.ETIMEDOUT} {
		if strings.HasSuffix(why.Text, errno.Error()) {
			return errno
		}
	}
	return 0
}
