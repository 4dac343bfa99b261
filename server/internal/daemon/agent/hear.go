package agent

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidewater/relay/internal/workerlink"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/kernel/repair"
)

// maxHeard bounds how long one worker's messages keep the loop.
const maxHeard = 128

// maxUnmovable bounds what one user can make its agent remember of sockets that never move.
const maxUnmovable = 1 << 18

var errAnotherSocket = errors.New("its worker lent another socket")

// A reader reads one worker's link. It runs outside the loop, and takes
// nothing on trust that the kernel can be asked.
type reader struct {
	*workerServer
	ready    bool
	retiring bool
	heard    []task    // and not yet passed to the loop
	legs     []*socket // of the next Yielded or Suspended

	share    *share
	tab      workerlink.Tab
	received int            // descriptors that are on it
	cargoes  workerlink.Tab // those of legs

	hadClient, stoodIn bool // see standIn

	unmovable map[uint64]bool // the worker's sockets that the ledger does not have
}

// hearAll passes on the messages that came together, and so wakes the loop once for them.
func (s *reader) hearAll(w *worker) error {
	s.ops.errands.await(s.mail.ctx, w.uid, maxErrands)
	defer s.passOn()
	defer s.settle(w)
	for {
		if err := s.hear(w); err != nil || len(s.heard) == maxHeard || !w.link.Buffered() {
			return err
		}
	}
}

func (s *reader) post(ev handoff.Event) {
	s.heard = append(s.heard, task{run: func(l *loop) { l.step(ev) }})
}

func (s *reader) passOn() {
	if len(s.heard) > 0 {
		s.mail.sendAll(s.heard)
		s.heard = nil
	}
}

func (s *reader) hear(w *worker) error {
	m, fd, err := w.link.Receive()
	if err == nil {
		err = s.charge(fd)
	}
	if err != nil {
		return err
	}
	switch body := m.Body.(type) {
	case *workerlink.Message_Opened:
		return s.hearOpened(w, body.Opened)
	case *workerlink.Message_Closed:
		if s.unmovable[body.Closed.Socket] {
			delete(s.unmovable, body.Closed.Socket)
			s.share.unmovable.Add(-1)
			s.post(handoff.Occupied{Worker: w.id, By: -1})
		}
		s.post(handoff.Closed{Worker: w.id, Socket: socketID(w.port, body.Closed.Socket)})
	case *workerlink.Message_Ready:
		s.ready = true
		s.standIn(w, false)
		if ago := time.Duration(body.Ready.GetCutOffAgo()); ago > 0 {
			s.post(handoff.AbandonedEarlier{Worker: w.id, Ago: ago})
		}
		s.post(handoff.Former{Worker: w.id, Is: body.Ready.GetFormer()})
		s.post(handoff.Backends{Worker: w.id, Checked: body.Ready.ReachesBackend != nil, Reached: body.Ready.GetReachesBackend()})
		s.post(handoff.Ready{Worker: w.id})
	case *workerlink.Message_Retire:
		s.retiring = true
		s.post(handoff.Retiring{Worker: w.id})
	case *workerlink.Message_Available:
		s.post(handoff.Available{Worker: w.id, Socket: socketID(w.port, body.Available.Socket)})
	case *workerlink.Message_Abandoned:
		s.counters.add(connectionsAbandoned, 1)
		s.log.Error("a server closed a connection instead of handing it off", "port", w.port, "pid", w.pid, "on_arrival", body.Abandoned.Arrived)
		s.post(handoff.Abandoned{Worker: w.id, Socket: socketID(w.port, body.Abandoned.Socket), Arrived: body.Abandoned.Arrived})
	case *workerlink.Message_Adopted:
		s.standIn(w, true)
		s.post(handoff.Answered{Loan: w.loan(body.Adopted.Handoff, body.Adopted.Socket)})
	case *workerlink.Message_Declined:
		s.heard = append(s.heard, task{run: func(l *loop) { l.hearDeclined(w, body.Declined) }})
	case *workerlink.Message_Dial:
		return s.hearDial(w, body.Dial)
	case *workerlink.Message_Leg:
		return s.hearLeg(w, body.Leg, fd)
	case *workerlink.Message_Yielded:
		s.hearYielded(w, body.Yielded, fd)
	case *workerlink.Message_Suspended:
		return s.hearSuspended(w, body.Suspended, fd)
	default:
		s.ops.close(&socket{fd: fd})
		return fmt.Errorf("a worker may not send %T", body)
	}
	return nil
}

func declinedBecause(text string) reason.Reason {
	if text == workerlink.InHandshake {
		return reason.Handshake.Because(text)
	}
	return reason.Application.Because(cmp.Or(text, "its worker declined"))
}

func (s *reader) hearOpened(w *worker, o *workerlink.Opened) error {
	flow, err := parseFlow(o.Client, o.Service)
	report := handoff.Opened{Worker: w.id, Socket: socketID(w.port, o.Socket), Flow: flow, Epoch: steering.Epoch(o.Epoch)}
	if err := cmp.Or(err, s.addLegs(&report, w, o)); err != nil {
		return fmt.Errorf("malformed Opened: %w", err)
	}
	switch {
	case s.movable(flow):
		s.standIn(w, true)
		s.post(report)
	case w.pairs && flow.Service.Port() != w.port: // a leg from the host, whose room was counted with its client
	case !s.unmovable[o.Socket] && s.share.unmovable.Load() < maxUnmovable:
		s.share.unmovable.Add(1)
		s.unmovable[o.Socket] = true
		s.post(handoff.Occupied{Worker: w.id, By: 1})
	}
	return nil
}

func (s *reader) hearYielded(w *worker, y *workerlink.Yielded, fd int) {
	lent := s.withLegs(&socket{id: socketID(w.port, y.Socket), fd: fd, user: w.uid, cargo: y.Cargo})
	answer := handoff.Answered{Loan: w.loan(y.Handoff, y.Socket)}
	group := lent.group()
	var err error
	for i, m := range group {
		var size int
		if size, err = s.borrow(w, m); err != nil {
			for _, earlier := range group[:i] {
				s.ops.repair.Unsuspend(earlier.fd)
			}
			s.ops.close(lent)
			break
		}
		answer.Size += size
	}
	owner := owner{w.user, w.uid}
	if err == nil && w.uid == root {
		owner = s.ops.users.withID(s.ops.fds.Owner(fd)) // it may have been standing in for another
	}

	s.heard = append(s.heard, task{abandon: func() { s.ops.letGo(lent) }, run: func(l *loop) {
		sock := l.borrowed[keyOf(answer.Loan)]
		if sock == nil || sock.lender != w.id || sock.fd != workerlink.NoFD {
			s.ops.letGo(lent) // too late, and its verdict has been sent
			return
		}
		asked := sock.group()
		if err == nil {
			err = compareGroups(asked, group)
		}
		if answer.Declined = socketTrouble(err); err != nil {
			s.ops.letGo(lent)
			asked = nil
		}
		for i, m := range asked {
			m.fd, m.user, m.owner, m.cargo = group[i].fd, w.uid, owner, group[i].cargo
			// With a backlog its SO_LINGER is its worker's, and must be there even if the next dies before it can set that.
			if m.cargo.GetUntouched() && len(m.cargo.GetUnflushed()) == 0 && !s.layout.IsLeg(m.flow) {
				m.inherited = w.inherited
			}
		}
		l.step(answer)
	}})
}

// borrow checks one socket that w has lent, finds its flow and its size, and suspends its timeouts.
func (s *reader) borrow(w *worker, m *socket) (size int, err error) {
	identity, err := s.identify(m.fd, m.cargo)
	if err = cmp.Or(s.ops.fds.CheckNamespace(m.fd), err); err == nil {
		err = s.guardBinds(w, m.fd)
	}
	switch size = proto.Size(m.cargo); {
	case err != nil:
		return 0, err
	case identity.Cookie != cookieOf(m.id):
		return 0, errAnotherSocket
	case size > workerlink.MaxMessage-maxTicket:
		return 0, errors.New("its cargo is too big to pass on")
	}
	m.flow = steering.NewFlow(identity.Remote, identity.Local)
	return size + identity.Queued, s.ops.repair.Suspend(m.fd)
}

// identify lets a worker lend a socket that has ended, unless it is about to close that itself.
func (s *reader) identify(fd int, cargo *workerlink.Cargo) (repair.Identity, error) {
	id, err := s.ops.repair.Inspect(fd)
	if cargo.GetClosed() && !s.retiring || !errors.Is(err, repair.ErrClosed) {
		return id, err
	}
	var noEnds, noCookie error
	id.Local, id.Remote, noEnds = s.ops.repair.Ends(fd)
	if id.Cookie, noCookie = s.ops.fds.Cookie(fd); noEnds != nil || noCookie != nil {
		return id, err
	}
	return id, nil
}

func (s *reader) hearSuspended(w *worker, p *workerlink.Suspended, fd int) error {
	sock := s.withLegs(&socket{id: socketID(w.port, p.Socket), fd: fd, user: w.uid, ticket: p.Ticket})
	loan := w.loan(p.Handoff, p.Socket)
	adopted, err := s.examineSuspended(sock, w.port)
	for _, leg := range sock.legs {
		_, legErr := s.examineSuspended(leg, w.port)
		err = cmp.Or(err, legErr)
	}
	if s.ready { // it could pass for a loan of this link's, and take its verdict
		err = errors.New("it came after Ready")
	}
	if err != nil {
		for _, m := range sock.group() {
			if s.ops.repair.Frozen(m.fd) && m.flow.Client.IsValid() && !s.mayServe(w.port, m.flow) {
				_ = s.ops.repair.Discard(m.fd) // its worker has given it another service's port
			}
		}
		s.ops.close(sock)
		return fmt.Errorf("malformed Suspended: %w", err)
	}
	s.heard = append(s.heard, task{abandon: func() { s.ops.closeLater(sock) }, run: func(l *loop) {
		if l.suspended[loan] != nil || l.workers[w.id] == nil {
			s.ops.closeLater(sock)
			return
		}
		l.suspended[loan] = sock
		l.step(handoff.Suspended{Loan: loan, Adopted: adopted})
	}})
	// One at a time, so that an agent that is short of descriptors gets through them all.
	s.settle(w)
	s.passOn()
	call(s.mail, func(*loop) bool { return true })
	s.ops.errands.await(s.mail.ctx, w.uid, 0)
	return nil
}

// examineSuspended finds out what it would take to wake it, and whether its worker adopted it.
func (s *workerServer) examineSuspended(sock *socket, port uint16) (adopted bool, err error) {
	if err := cmp.Or(s.ops.fds.CheckNamespace(sock.fd), s.ops.fds.ForbidBind(sock.fd)); err != nil {
		return false, err
	}
	if cookie, err := s.ops.fds.Cookie(sock.fd); err != nil || cookie != cookieOf(sock.id) {
		return false, errors.New("the descriptor is not the socket that it names")
	}
	ticket, err := s.ops.tickets.open(cookieOf(sock.id), sock.ticket)
	if err != nil {
		return false, err
	}
	// A connection that has ended is woken like any other. It may have bytes for its application.
	local, remote, err := s.ops.repair.Ends(sock.fd)
	if err != nil {
		sock.disconnected = true
		return ticket.Adopted, nil //nolint:nilerr // there is nothing to wake
	}
	if sock.flow = steering.NewFlow(remote, local); !s.layout.Steers(sock.flow) || !s.mayServe(port, sock.flow) {
		return false, fmt.Errorf("%v is not a connection of the worker's service", sock.flow)
	}
	if len(ticket.Socket) == 0 {
		sock.fenced = s.ops.repair.Frozen(sock.fd) // which only an agent can have done
		sock.endangered = s.ops.repair.Endangered(sock.fd)
		return ticket.Adopted, nil
	}

	sock.dormant = &repair.Snapshot{}
	if err := proto.Unmarshal(ticket.Socket, sock.dormant); err != nil {
		return false, err
	}
	if local, remote := sock.dormant.Ends(); steering.NewFlow(remote, local) != sock.flow {
		return false, errors.New("the ticket is for another connection")
	}
	return true, nil
}
