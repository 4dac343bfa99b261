package agent

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidewater/relay/internal/workerlink"
	"github.com/tidewater/relay/server/internal/control/wire"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/kernel/repair"
)

// dump makes one snapshot of a whole group, or none. Its verdict thaws those that were dumped in vain.
func (o socketOps) dump(first *socket, options repair.DumpOptions) (r handoff.Result) {
	var parts []*wire.Frozen
	for _, s := range first.group() {
		frozen, timeWait, err := o.dumpOne(s, options)
		if err != nil {
			return handoff.Result{Failed: socketTrouble(err)}
		}
		if parts = append(parts, frozen); timeWait {
			r.TimeWaits = append(r.TimeWaits, s.flow)
		}
	}
	parts[0].User, parts[0].Legs = first.owner.name, parts[1:]
	packed, err := proto.Marshal(parts[0])
	r.Snapshot, r.Failed = packed, socketTrouble(err)
	return r
}

func (o socketOps) dumpOne(s *socket, options repair.DumpOptions) (_ *wire.Frozen, timeWait bool, _ error) {
	// Again, since the end of an earlier loan may have crossed the start of this one.
	if err := o.repair.Suspend(s.fd); err != nil {
		return nil, false, err
	}
	options.Inherited, options.LastDeparture = s.inherited, o.windows.LastDeparture(s.flow)
	options.UrgentByte = o.windows.UrgentByte
	snapshot, err := o.repair.Dump(s.fd, options)
	if err == nil {
		err = o.noteWindow(s.fd, snapshot)
	}
	if err == nil && !options.OrEnded { // the tuple of one that has ended may have a new client
		err = o.windows.SpendCookie(s.flow)
	}
	if err != nil {
		return nil, false, err
	}
	state, err := proto.Marshal(snapshot)
	return &wire.Frozen{Socket: state, Cargo: s.cargo}, snapshot.TimeWait, err
}

// noteWindow has the gate answer a waiting socket's probes.
func (o socketOps) noteWindow(fd int, snapshot *repair.Snapshot) error {
	if !snapshot.WaitsShut() {
		return nil
	}
	return o.windows.NoteShutWindow(fd, snapshot.GetSend().GetSeq())
}

func portOf(c handoff.Conn) uint16 { return cmp.Or(c.Service, c.Flow.Service).Port() }

// restore makes all of a group's sockets, or none. It looks their owner up only if a worker of root's may adopt them.
func (o socketOps) restore(c handoff.Conn, age time.Duration, forRoot bool) (*socket, error) {
	frozen := &wire.Frozen{}
	switch err := proto.Unmarshal(c.Snapshot, frozen); {
	case err != nil:
		return nil, fmt.Errorf("malformed snapshot: %w", err)
	case frozen.User == "":
		return nil, errors.New("malformed snapshot: it names no user")
	case len(frozen.Legs) != len(c.Legs):
		return nil, fmt.Errorf("malformed snapshot: it has %d legs, not %d", len(frozen.Legs), len(c.Legs))
	}
	owner := owner{name: frozen.User}
	if forRoot {
		local, _ := o.users.find(frozen.User) // without such a user here, it becomes root's
		owner.uid = local.uid
	}
	var made []*socket
	parts := append([]*wire.Frozen{frozen}, frozen.Legs...)
	for i, flow := range c.Flows() {
		s := &socket{flow: flow, fd: workerlink.NoFD, owner: owner, since: now() - age}
		made = append(made, s)
		if err := o.restoreOne(s, parts[i], portOf(c), age); err != nil {
			o.close(made...) // which is silent, since they are dormant
			return nil, err
		}
	}
	made[0].legs = made[1:]
	return made[0], nil
}

func (o socketOps) restoreOne(s *socket, frozen *wire.Frozen, port uint16, age time.Duration) error {
	if s.cargo, s.dormant = frozen.Cargo, new(repair.Snapshot); s.cargo == nil {
		s.cargo = &workerlink.Cargo{}
	}
	if err := proto.Unmarshal(frozen.Socket, s.dormant); err != nil {
		return fmt.Errorf("malformed snapshot: %w", err)
	}
	// Only the offered flow is fenced.
	if local, remote := s.dormant.Ends(); steering.NewFlow(remote, local) != s.flow {
		return errors.New("malformed snapshot: it is of another connection")
	}
	fd, err := o.repair.Restore(s.dormant, age)
	if err != nil {
		return err
	}
	s.fd = fd
	if err := o.noteWindow(fd, s.dormant); err != nil {
		return err
	}
	cookie, err := o.fds.Cookie(fd)
	if err != nil {
		return err
	}
	if len(frozen.Socket) > maxTicket/2 {
		frozen.Socket, _ = proto.Marshal(s.dormant.Brief()) // it was unmarshalled a moment ago
	}
	s.id, s.ticket = socketID(port, cookie), o.tickets.issue(cookie, frozen.Socket)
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
