package agent

import (
	"errors"
	"fmt"
	"sync"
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
	user   uint32 // of the worker that shares it
	fd     int    // NoFD until it is lent
	owner  owner
	cargo  *workerlink.Cargo
	// inherited is set if its worker says that it has only its listener's options.
	inherited *repair.Inherited

	fenced  bool             // it may have missed a chance to send
	dormant *repair.Snapshot // what it was restored from
	since   time.Duration    // when it stopped; zero if that was under an earlier agent
	ticket  []byte
	dumping sync.Mutex // held in its dump, which may outlast its part in the handoff
	// disconnected is for one that was reported suspended, and no longer has a peer.
	disconnected bool
	// endangered is for one that was reported suspended, and may have been fenced for long though it was never dumped.
	endangered bool
}

type socketKey struct {
	handoff handoff.ID
	socket  handoff.SocketID
}

func keyOf(l handoff.Loan) socketKey { return socketKey{l.Handoff, l.Socket} }

// socketOps does the work on one socket. Any goroutine that has the socket may use it,
// but the loop calls nothing that could wait: see errands.go.
type socketOps struct {
	repair  Repair
	fds     Descriptors
	windows Windows
	tickets ticketKey
	errands *errands
	users   *users
}

// close leaves a socket's timeouts suspended. Without a verdict it may stay frozen for long.
func (o socketOps) close(sockets ...*socket) {
	for _, s := range sockets {
		if s != nil && s.fd != workerlink.NoFD {
			o.fds.Close(s.fd)
			s.fd = workerlink.NoFD
		}
	}
}

// closeLater is close for the loop.
func (o socketOps) closeLater(s *socket) {
	if s != nil && s.fd != workerlink.NoFD {
		o.errands.do(s.user, func() { o.close(s) })
	}
}

// unsuspend lets a socket's timeouts run again, whichever agent suspended them.
func (o socketOps) unsuspend(s *socket) {
	if s != nil && s.fd != workerlink.NoFD {
		o.repair.Unsuspend(s.fd)
	}
}

// letGo is for a running socket that has had its verdict. The loop may call it.
func (o socketOps) letGo(s *socket) {
	if s != nil && s.fd != workerlink.NoFD {
		o.errands.do(s.user, func() { o.unsuspend(s); o.close(s) })
	}
}

// stopped reports whether it needs work before a verdict.
func (s *socket) stopped() bool { return s != nil && (s.fenced || s.dormant != nil) }

func (o socketOps) dump(s *socket, fenced time.Duration, insist bool) ([]byte, error) {
	// Again, since the end of an earlier loan may have crossed the start of this one.
	if err := o.repair.Suspend(s.fd); err != nil {
		return nil, err
	}
	snapshot, err := o.repair.Dump(s.fd, repair.DumpOptions{
		Fenced: fenced, Insist: insist, Inherited: s.inherited, LastDeparture: o.windows.LastDeparture(s.flow),
	})
	if err != nil {
		return nil, err
	}
	frozen := wire.Frozen{User: s.owner.name}
	if frozen.Socket, err = proto.Marshal(snapshot); err != nil {
		return nil, err
	}
	if frozen.Cargo, err = proto.Marshal(s.cargo); err != nil {
		return nil, err
	}
	return proto.Marshal(&frozen)
}

// restore looks the socket's owner up only if a worker of root's may adopt it.
func (o socketOps) restore(c handoff.Conn, age time.Duration, forRoot bool) (*socket, handoff.SocketID, error) {
	s := &socket{flow: c.Flow, cargo: &workerlink.Cargo{}, dormant: &repair.Snapshot{}, since: now() - age}
	var frozen wire.Frozen
	err := proto.Unmarshal(c.Snapshot, &frozen)
	if err == nil {
		err = errors.Join(proto.Unmarshal(frozen.Socket, s.dormant), proto.Unmarshal(frozen.Cargo, s.cargo))
	}
	if err != nil {
		return nil, 0, fmt.Errorf("malformed snapshot: %w", err)
	}
	if s.owner.name = frozen.User; forRoot && frozen.User != "" {
		local, _ := o.users.find(frozen.User) // without such a user here, it becomes root's
		s.owner.uid = local.uid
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
	if len(frozen.Socket) > maxTicket/2 {
		frozen.Socket, _ = proto.Marshal(s.dormant.Brief()) // it was unmarshalled a moment ago
	}
	s.ticket = o.tickets.issue(cookie, frozen.Socket)
	return s, socketID(c.Flow.Service.Port(), cookie), nil
}

// wake puts the socket back to work, if it was stopped.
func (o socketOps) wake(s *socket) (err error) {
	switch {
	case !s.stopped() || s.fd == workerlink.NoFD:
		return nil
	case s.dormant != nil:
		err = o.repair.Activate(s.fd, s.dormant)
	default:
		err = o.repair.Thaw(s.fd)
	}
	if err != nil {
		return err
	}
	// Only now, when it is out of repair mode, is the answer final.
	if local, remote, err := o.repair.Ends(s.fd); err != nil || steering.NewFlow(remote, local) != s.flow {
		return errors.New("its worker has given it other addresses")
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
