package agent

import (
	"cmp"
	"fmt"
	"time"

	"github.com/tidewater/relay/internal/workerlink"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/kernel/repair"
)

// dump makes one snapshot of a whole group, or none. Its verdict thaws those that were dumped in vain.
func (o socketOps) dump(first *socket, options repair.DumpOptions) (r handoff.Result) {
	g, size := frozenGroup{user: first.owner.name}, 0
	for _, s := range first.group() {
		state, err := o.dumpOne(s, options)
		if err != nil {
			return handoff.Result{Failed: socketTrouble(err)}
		}
		if g.sockets = append(g.sockets, frozenSocket{state, s.cargo}); state.TimeWait {
			r.TimeWaits = append(r.TimeWaits, s.flow)
		}
		size += s.usualSize() + state.Queued()
	}
	r.Snapshot = o.encode(g, size)
	return r
}

// usualSize is room for its part of a frozen group, without its queues.
func (s *socket) usualSize() int {
	return usualSnapshot + len(s.cargo.GetState()) + len(s.cargo.GetUnread()) + len(s.cargo.GetUnflushed())
}

// encode is given a guess at the size.
func (o socketOps) encode(g frozenGroup, size int) []byte {
	return g.append(make([]byte, 0, size))
}

func (o socketOps) dumpOne(s *socket, options repair.DumpOptions) (*repair.Snapshot, error) {
	// Again, since the end of an earlier loan may have crossed the start of this one.
	if err := o.repair.Suspend(s.fd); err != nil {
		return nil, err
	}
	options.Inherited, options.LastDeparture = s.inherited, o.windows.LastDeparture(s.flow)
	snapshot, err := o.repair.Dump(s.fd, options)
	if err == nil {
		err = o.noteWindow(s.fd, snapshot)
	}
	if err == nil && !options.OrEnded { // the tuple of one that has ended may have a new client
		err = o.windows.SpendCookie(s.flow)
	}
	return snapshot, err
}

// noteWindow has the gate answer a waiting socket's probes.
func (o socketOps) noteWindow(fd int, snapshot *repair.Snapshot) error {
	if !snapshot.WaitsShut() {
		return nil
	}
	return o.windows.NoteShutWindow(fd, snapshot.Send.Seq)
}

func portOf(c handoff.Conn) uint16 { return cmp.Or(c.Service, c.Flow.Service).Port() }

// restore makes all of a group's sockets, or none. It looks their owner up only if a worker of root's may adopt them.
func (o socketOps) restore(c handoff.Conn, age time.Duration, forRoot bool) (*socket, error) {
	var g frozenGroup
	if err := g.decode(c.Snapshot); err != nil {
		return nil, err
	}
	if len(g.sockets) != 1+len(c.Legs) {
		return nil, fmt.Errorf("%w: it has %d legs, not %d", repair.ErrMalformed, len(g.sockets)-1, len(c.Legs))
	}
	owner := owner{name: g.user}
	if forRoot {
		local, _ := o.users.find(g.user) // without such a user here, it becomes root's
		owner.uid = local.uid
	}
	var first *socket
	for i, frozen := range g.sockets {
		s := &socket{flow: c.Flow, fd: workerlink.NoFD, owner: owner, since: now() - age, dormant: frozen.state, cargo: frozen.cargo}
		if i == 0 {
			first = s
		} else {
			s.flow, first.legs = c.Legs[i-1], append(first.legs, s)
		}
		if err := o.restoreOne(s, portOf(c), age); err != nil {
			o.close(first) // which is silent, since they are dormant
			return nil, err
		}
	}
	return first, nil
}

func (o socketOps) restoreOne(s *socket, port uint16, age time.Duration) error {
	// Only the offered flow is fenced.
	if steering.NewFlow(s.dormant.Remote, s.dormant.Local) != s.flow {
		return fmt.Errorf("%w: it is of another connection", repair.ErrMalformed)
	}
	fd, err := o.repair.Restore(s.dormant, age)
	if err != nil {
		return err
	}
	s.fd, s.resting = fd, s.dormant.Resting()
	if err := o.noteWindow(fd, s.dormant); err != nil {
		return err
	}
	cookie, err := o.fds.Cookie(fd)
	if err != nil {
		return err
	}
	s.id, s.ticket = socketID(port, cookie), o.tickets.issue(cookie, s.dormant)
	return nil
}

// restored is what the Node is told of a restore.
func restored(first *socket, err error) handoff.Result {
	if err != nil {
		return handoff.Result{Failed: socketTrouble(err)}
	}
	r := handoff.Result{Socket: first.id}
	for _, leg := range first.legs {
		r.Legs = append(r.Legs, leg.id)
	}
	return r
}
