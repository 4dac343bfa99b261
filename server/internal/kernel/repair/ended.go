package repair

import (
	"fmt"
	"net/netip"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/kernel/sockdiag"
)

// A connection that has ended has nothing left in the kernel that is worth moving, but its
// application may still be busy with its input. So it moves as its addresses alone. The
// target's socket is connected while it is dormant, so that an abort can destroy it like
// any other. Activate resets it, and it then reads as ended, with no error.

var (
	errUnread     = fmt.Errorf("%w, and its worker has yet to read it to the end", ErrClosed)
	errTupleInUse = fmt.Errorf("%w, and its addresses have a new connection", ErrClosed)
)

var soError = sockopt{unix.SOL_SOCKET, unix.SO_ERROR, "SO_ERROR"}

func (h *Host) dumpEnded(fd int) (*Snapshot, error) {
	local, remote, err := Ends(fd)
	if err != nil {
		return nil, ErrClosed
	}
	s := &socket{fd: fd}
	if s.ioctl(unix.SIOCINQ) > 0 || s.hasPendingError() {
		return nil, errUnread
	}
	// The tuple's packets follow the snapshot to the target.
	holder := h.holderOf(s, local, remote)
	if holder != sockdiag.None && holder != sockdiag.TimeWait {
		return nil, errTupleInUse
	}
	s.enterRepair()
	snap := &Snapshot{
		Local: local, Remote: remote, Ended: true, TimeWait: holder == sockdiag.TimeWait,
		Send: Sender{Seq: s.queueEnd(sendQueue)}, Receive: Receiver{Seq: s.queueEnd(receiveQueue)},
	}
	return snap, s.err
}

// hasPendingError leaves the error for the worker, since the kernel reports it only once.
func (s *socket) hasPendingError() bool {
	fds := []unix.PollFd{{Fd: int32(s.fd)}}
	_, err := unix.Poll(fds, 0)
	return err != nil || fds[0].Revents&unix.POLLERR != 0
}

// holderOf says what kind of socket has the tuple that s had.
func (h *Host) holderOf(s *socket, local, remote netip.AddrPort) sockdiag.State {
	diag, done, err := h.inspectors.borrow()
	if s.check("looking for a newer socket", err); err != nil {
		return sockdiag.None
	}
	defer done()
	diag.SetDevice(s.get(soBoundDevice))
	state, err := diag.Lookup(local, remote)
	s.check("looking for a newer socket", err)
	return state
}

// restoreEnded shuts both windows, so that the socket acknowledges no byte before it is reset.
func (r *restorer) restoreEnded() {
	r.connect()
	r.setWindows(windows{sendSeq: r.snap.Receive.Seq, receiveStart: r.snap.Receive.Seq})
}

func (h *Host) activateEnded(fd int, snap *Snapshot) error {
	r := &restorer{socket: &socket{fd: fd}, host: h, snap: snap}
	r.local, r.remote = snap.Ends()
	ended := func() bool { i := r.info(); return !i.state().movable() }
	if r.leaveRepair(); !ended() {
		r.inject(segment{from: r.remote, to: r.local, seq: snap.Receive.Seq, flags: flagRST})
		r.await("the reset", ended)
	}
	r.get(soError) // the cargo has the real one
	return r.err
}
