package agent

import (
	"cmp"
	"errors"

	"google.golang.org/protobuf/proto"

	"github.com/tidewater/relay/internal/workerlink"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/kernel/repair"
)

var errAnotherSocket = errors.New("its worker lent another socket")

// borrowGroup checks a group that w has lent. If that fails, it closes the group.
func (s *reader) borrowGroup(w *worker, lent *socket) answer {
	a := answer{socket: lent.id, lent: lent, owner: owner{w.user, w.uid}}
	group := lent.group()
	for i, m := range group {
		size, err := s.borrow(w, m)
		if err != nil {
			for _, earlier := range group[:i] {
				s.ops.repair.Unsuspend(earlier.fd)
			}
			s.ops.close(lent)
			a.declined = socketTrouble(err)
			return a
		}
		a.size += size
	}
	if w.uid == root {
		a.owner = s.ops.users.withID(s.ops.fds.Owner(lent.fd)) // it may have been standing in for another
	}
	return a
}

// noteInPlace is borrowGroup for one that has no descriptors. Its dump checks all but the cargo.
func (w *worker) noteInPlace(lent *socket) answer {
	a := answer{socket: lent.id, lent: lent, owner: owner{w.user, w.uid}}
	for m := range lent.members {
		size, err := cargoSize(m.cargo)
		if err != nil {
			return answer{socket: lent.id, declined: socketTrouble(err)}
		}
		a.size += size
	}
	return a
}

func cargoSize(cargo *workerlink.Cargo) (size int, err error) {
	if size = proto.Size(cargo); size > workerlink.MaxMessage-maxTicket {
		err = errors.New("its cargo is too big to pass on")
	}
	return size, err
}

// borrow checks one socket that w has lent, finds its flow and its size, and suspends its timeouts.
func (s *reader) borrow(w *worker, m *socket) (size int, err error) {
	identity, err := s.identify(m.fd, m.cargo)
	if err = cmp.Or(s.ops.fds.CheckNamespace(m.fd), err); err == nil {
		err = s.guardBinds(w, m.fd)
	}
	size, tooBig := cargoSize(m.cargo)
	switch {
	case err != nil:
		return 0, err
	case identity.Cookie != cookieOf(m.id):
		return 0, errAnotherSocket
	case tooBig != nil:
		return 0, tooBig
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
