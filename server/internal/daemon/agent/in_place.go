package agent

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidewater/relay/internal/workerlink"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/kernel/peek"
	"github.com/tidewater/relay/server/internal/kernel/repair"
)

// A worker may lend a quiet group in place, with no descriptors. The Node cannot tell.
//
//	Dump     reads it by its addresses. If it is not quiet after all, its worker is asked for the descriptors, and it goes on as any other
//	Resume   has it send the ACK that the fence may have dropped
//	Release  has its worker unplug it. Unless the kernel and the worker both say that it has, the agent destroys it
//
// So once a handoff has settled, no old socket can answer for its tuple or be served again, however it was lent.

const (
	// lendPatience is how long a worker that has just yielded may keep the others frozen.
	lendPatience = 50 * time.Millisecond
	// unplugPatience is long, since only the bucket's return waits, and destroying is dear for an agent that is already behind.
	unplugPatience = time.Second
	// maxSurprise is how much may have come to a socket that was called quiet. The Node has set no memory aside for that.
	maxSurprise = 256 << 10
)

var (
	errNotLent  = reason.Socket.Because("it was no longer quiet, and its worker did not lend it in time")
	errSurprise = reason.Overload.Because("its queues filled as it was frozen")
)

// inPlace reports whether only its worker has a descriptor.
func (s *socket) inPlace() bool { return s != nil && s.kept && s.fd == workerlink.NoFD }

// mayKeep reports whether w may lend in place. An agent that an old fleet could go back to would not know that such a socket had left.
func (o socketOps) mayKeep(w *worker) bool {
	return o.quiet != nil && w != nil && w.inherited.MayBeQuiet() && !o.old.lasts()
}

// look reads the groups that are in place, and gives each of their sockets its sight. One that cannot be read is absent.
func (o socketOps) look(groups []*socket, mark uint64) error {
	count := 0
	for _, first := range groups {
		if first.inPlace() {
			count += 1 + len(first.legs)
		}
	}
	if count == 0 {
		return nil
	}
	sights, begun := make([]peek.Socket, 0, count), now()
	for _, first := range groups {
		if !first.inPlace() {
			continue
		}
		for m := range first.members {
			sights = append(sights, peek.Socket{Local: m.flow.Service, Remote: m.flow.Client, Cookie: cookieOf(m.id)})
			m.sight, m.seenAt = &sights[len(sights)-1], begun
		}
	}
	return o.quiet.Read(sights, mark)
}

// isQuiet also stands in for the descriptor as proof that the socket is its worker's, and that its options are known.
func (s *socket) isQuiet() bool {
	return s.sight.Condition == peek.Quiet && (s.user == root || s.sight.User == s.user) && s.cargo.GetUntouched() && len(s.cargo.GetUnflushed()) == 0
}

// readInPlace leaves each group either quiet or with descriptors, or else says why not. The workers are those of the groups.
func (o socketOps) readInPlace(id handoff.ID, groups []*socket, workers []*worker, patience time.Duration) (unlent map[int]reason.Reason) {
	_ = o.look(groups, uint64(id)) // then none is quiet
	lends := requests{step: workerlink.StepLend, handoff: id}
	for i, first := range groups {
		switch {
		case !first.inPlace():
		case first.any(func(m *socket) bool { return !m.isQuiet() }):
			lends.add(workers[i], first.id)
		case first.user == root:
			first.owner = o.users.withID(first.sight.User) // it may have been standing in for another
		}
	}
	if len(lends.all) == 0 {
		return nil
	}
	unlent = map[int]reason.Reason{}
	lends.send()
	lends.await(patience)
	for i, first := range groups {
		if a, asked := lends.replyFor(workers[i], first.id); asked {
			unlent[i] = o.takeDescriptors(first, a)
		}
	}
	return unlent
}

func (o socketOps) takeDescriptors(first *socket, a *answer) reason.Reason {
	switch {
	case a == nil:
		return errNotLent
	case a.declined.Given() || a.lent == nil:
		return cmp.Or(a.declined, errNotLent)
	}
	asked, lent := first.group(), a.lent.group()
	err := compareGroups(asked, lent)
	if err != nil || a.size > first.size+maxSurprise {
		o.letGo(a.lent)
		return cmp.Or(socketTrouble(err), errSurprise)
	}
	for i, m := range asked {
		if m.fd, m.owner, m.cargo = lent[i].fd, a.owner, lent[i].cargo; !m.cargo.GetUntouched() || len(m.cargo.GetUnflushed()) > 0 {
			m.inherited = nil
		}
	}
	return reason.Reason{}
}

// A quietDump makes the snapshots of one handoff's quiet groups, side by side in one buffer.
type quietDump struct {
	socketOps
	buf    []byte
	states []repair.Snapshot
	group  frozenGroup
}

func (o socketOps) newQuietDump(groups []*socket) *quietDump {
	size, most := 0, 0
	for _, first := range groups {
		if first.inPlace() {
			most = max(most, 1+len(first.legs))
			for m := range first.members {
				size += m.usualSize()
			}
		}
	}
	return &quietDump{socketOps: o, buf: make([]byte, 0, size), states: make([]repair.Snapshot, most)}
}

// dump is [socketOps.dump] for a group that was read behind a fence, which went up at that time.
func (d *quietDump) dump(first *socket, fenced time.Duration) handoff.Result {
	d.group = frozenGroup{user: first.owner.name, sockets: d.group.sockets[:0]}
	for m := range first.members {
		state, at := &d.states[len(d.group.sockets)], now()
		d.quiet.DumpQuiet(state, m.sight, repair.QuietOptions{Fenced: at - fenced, Age: at - m.seenAt, Inherited: m.inherited, KeepAlive: m.keepAlive})
		if err := d.windows.SpendCookie(m.flow); err != nil {
			return handoff.Result{Failed: socketTrouble(err)}
		}
		d.group.sockets = append(d.group.sockets, frozenSocket{state, m.cargo})
	}
	start := len(d.buf)
	d.buf = d.group.append(d.buf)
	return handoff.Result{Snapshot: slices.Clip(d.buf[start:])}
}

// thawInPlace replaces the group's mark, as Thaw would end repair mode.
func (o socketOps) thawInPlace(id handoff.ID, first *socket) {
	_ = o.look([]*socket{first}, ^uint64(id)) // its peer would repeat itself
	for m := range first.members {
		o.quiet.ThawQuiet(m.sight)
	}
}

// releaseInPlace sends the verdicts, and returns a function that waits until the sockets are harmless. Neither is for the loop to call.
func (l *loop) releaseInPlace(a handoff.Release, all []settlement) (finish func()) {
	unplugs := requests{step: workerlink.StepRelease, flags: workerlink.InPlace | workerlink.WithReceipt.If(a.Receipt), handoff: a.Handoff}
	groups := make([]*socket, len(all))
	for i, s := range all {
		groups[i] = s.socket
		unplugs.add(s.worker, s.Socket)
	}
	unplugs.send()
	l.counters.add(connectionsInPlace, len(all))
	return func() {
		unplugs.await(unplugPatience + l.leeway)
		unread := l.ops.look(groups, 0) != nil
		var left []*socket
		for _, s := range all {
			reply, _ := unplugs.replyFor(s.worker, s.Socket)
			if reply == nil || unread || s.socket.any(func(m *socket) bool { return m.sight.Condition != peek.Absent }) {
				left = slices.AppendSeq(left, s.socket.members)
			}
		}
		if len(left) > 0 {
			l.mail.do(func(l *loop) { l.failure = errors.Join(l.failure, l.giveUp(left)) })
		}
	}
}

// giveUp ends sockets that live elsewhere, as a new agent would. One that has ended by itself needs the note all the same.
func (l *loop) giveUp(sockets []*socket) error {
	flows := make([]steering.Flow, len(sockets))
	for i, s := range sockets {
		if flows[i] = s.flow; l.ops.fds.NoteGivenUp(cookieOf(s.id)) != nil {
			return fmt.Errorf("could not note that %v has left", s.flow)
		}
	}
	l.counters.add(socketsDestroyedInPlace, len(flows))
	return l.destroy(flows)
}
