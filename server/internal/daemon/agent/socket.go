package agent

import (
	"errors"
	"fmt"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/tidewater/relay/internal/workerlink"
	"github.com/tidewater/relay/server/internal/control/wire"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/kernel/repair"
)

// A socket is a connection that the agent has borrowed, or asked to.
type socket struct {
	flow   steering.Flow
	lender handoff.WorkerID
	fd     int // NoFD until it is lent
	cargo  *workerlink.Cargo
	// inherited is set if its worker says that it has only its listener's options.
	inherited *repair.Inherited

	fenced  bool             // it may have missed a chance to send
	dormant *repair.Snapshot // what it was restored from
	ticket  []byte
}

type socketKey struct {
	handoff handoff.ID
	socket  handoff.SocketID
}

func keyOf(l handoff.Loan) socketKey { return socketKey{l.Handoff, l.Socket} }

// socketOps does the work on one socket. It has no state, so any goroutine that has the socket may use it.
type socketOps struct {
	repair  Repair
	fds     Descriptors
	windows Windows
	tickets ticketKey
}

func (o socketOps) close(sockets ...*socket) {
	for _, s := range sockets {
		if s != nil && s.fd != workerlink.NoFD {
			o.repair.Unsuspend(s.fd) // however the loan ended, and whichever agent began it
			o.fds.Close(s.fd)
			s.fd = workerlink.NoFD
		}
	}
}

func (o socketOps) dump(s *socket, fenced time.Duration, insist bool) ([]byte, error) {
	snapshot, err := o.repair.Dump(s.fd, repair.DumpOptions{
		Fenced: fenced, Insist: insist, Inherited: s.inherited, LastDeparture: o.windows.LastDeparture(s.flow),
	})
	if err != nil {
		return nil, err
	}
	var frozen wire.Frozen
	if frozen.Socket, err = proto.Marshal(snapshot); err != nil {
		return nil, err
	}
	if frozen.Cargo, err = proto.Marshal(s.cargo); err != nil {
		return nil, err
	}
	return proto.Marshal(&frozen)
}

func (o socketOps) restore(c handoff.Conn, age time.Duration) (*socket, handoff.SocketID, error) {
	s := &socket{flow: c.Flow, cargo: &workerlink.Cargo{}, dormant: &repair.Snapshot{}}
	var frozen wire.Frozen
	err := proto.Unmarshal(c.Snapshot, &frozen)
	if err == nil {
		err = errors.Join(proto.Unmarshal(frozen.Socket, s.dormant), proto.Unmarshal(frozen.Cargo, s.cargo))
	}
	if err != nil {
		return nil, 0, fmt.Errorf("malformed snapshot: %w", err)
	}
	// Only the offered flow is fenced.
	if local, remote := s.dormant.Ends(); steering.NewFlow(remote, local) != c.Flow {
		return nil, 0, errors.New("malformed snapshot: it is of another connection")
	}
	if send := s.dormant.GetSend(); send.GetWindow() == 0 {
		if err := o.windows.NoteShutWindow(c.Flow, send.GetSeq()); err != nil {
			return nil, 0, err
		}
	}
	if s.fd, err = o.repair.Restore(s.dormant, age); err != nil {
		return nil, 0, err
	}
	cookie, err := o.fds.Cookie(s.fd)
	if err != nil {
		o.close(s)
		return nil, 0, err
	}
	s.ticket = o.tickets.issue(cookie, frozen.Socket)
	return s, socketID(c.Flow.Service.Port(), cookie), nil
}

// wake puts the socket back to work, if it was stopped.
func (o socketOps) wake(s *socket) error {
	switch {
	case s == nil || s.fd == workerlink.NoFD:
		return nil
	case s.dormant != nil:
		return o.repair.Activate(s.fd, s.dormant)
	case s.fenced:
		return o.repair.Thaw(s.fd)
	}
	return nil
}

// socketTrouble is the reason for an error of package repair, or zero if there was none.
func socketTrouble(err error) reason.Reason {
	switch {
	case errors.Is(err, repair.ErrClosed):
		return reason.Closed.For(err)
	case errors.Is(err, unix.EMFILE), errors.Is(err, unix.ENOMEM):
		return reason.Overload.For(err)
	}
	return reason.Socket.For(err)
}
