package repair

import (
	"errors"
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

// ErrNotNow marks a dump that is worth trying again soon.
var ErrNotNow = errors.New("a bad moment to move")

var (
	errOutOfOrder = fmt.Errorf("%w: data is waiting for a lost segment", ErrNotNow)
	errUnsettled  = fmt.Errorf("%w: segments keep arriving", ErrNotNow)
)

const (
	// dumpAttempts allows for segments that were past the hold when it began.
	dumpAttempts = 3
	// longestACKDelay is Linux's 200 ms, and the slack of its timer.
	longestACKDelay = 250 * time.Millisecond
	// overdueSlack is how late an ACK may be before the flight is taken for lost.
	overdueSlack = 25 * time.Millisecond
)

// DumpOptions say what the caller knows about a socket.
type DumpOptions struct {
	// Fenced is how long ago the fence went up.
	Fenced time.Duration
	// Insist leaves out-of-order data behind, which costs the peer a delay and loses nothing.
	Insist bool
	// Inherited, if not nil, stands in for the socket's own options.
	Inherited *Inherited
	// LastDeparture is the latest time with which the socket has stamped a segment, as
	// measured on the way out. It is zero if that is not known.
	LastDeparture time.Time
	// UrgentByte returns the number of the furthest urgent byte that has come to a socket,
	// which has received so many bytes. It is nil if that is not known.
	UrgentByte func(fd int, received uint64) (seq uint32, found bool)
	// OrEnded accepts a connection that has ended, once all its input and its error have been read.
	OrEnded bool
}

// Dump reads the state of a socket that [Host.Inspect] accepted and that is fenced
// and held. It leaves the socket in repair mode, where closing it sends nothing.
// After an error the socket is out of repair mode, and still needs [Host.Thaw].
//
// The kernel does not give up data that arrived out of order. The peer would have
// to time out and send it again, so Dump declines with [ErrNotNow], unless told to insist.
func (h *Host) Dump(fd int, o DumpOptions) (*Snapshot, error) {
	s := &socket{fd: fd}
	local, remote := s.ends()
	if o.OrEnded && errors.Is(s.err, ErrClosed) {
		return h.dumpEnded(fd)
	}
	snap := &Snapshot{Local: local, Remote: remote}
	snap.Options = h.dumpOptions(s, domainOf(local.Addr()), o.Inherited)
	if s.enterRepair(); s.err != nil {
		return nil, s.err
	}
	if err := h.dumpSettled(fd, snap, o); err != nil {
		s.unmute()
		s.leaveRepair()
		return nil, errors.Join(err, s.err)
	}
	snap.forget()
	return snap, nil
}

// dumpSettled repeats the dump until no segment has arrived during it. One
// that arrives later does no harm: the fence keeps it unacknowledged.
func (h *Host) dumpSettled(fd int, snap *Snapshot, o DumpOptions) error {
	meter := &socket{fd: fd}
	before, muted := meter.info(), false
	for range dumpAttempts {
		if meter.err != nil {
			return meter.err
		}
		if !before.state().movable() {
			return ErrClosed
		}
		s := &socket{fd: fd}
		if before.Notsent_bytes > 0 && !muted {
			local, _ := snap.Ends()
			s.mute(local.Addr())
			before, muted = meter.info(), true // some may have left meanwhile
		}
		h.dumpState(s, snap, &before, o)
		after := meter.info()
		if after.sameInput(&before) || errors.Is(s.err, errUrgentReadEarly) {
			if muted && s.err == nil && snap.WaitsShut() {
				s.setWindows(snap.waitingWindows())
				s.unmute()
			}
			return s.err
		}
		before = after
	}
	return errUnsettled
}

func (h *Host) dumpState(s *socket, snap *Snapshot, i *info, o DumpOptions) {
	mem, win := s.memory(), s.windows()
	snap.State = i.state()
	snap.Clock = h.latestStamp(s, i, o.LastDeparture)
	snap.Negotiated = s.dumpNegotiated(i)
	snap.Negotiated.Mss = provenMSS(snap, i, win)
	snap.Path = s.dumpPath(i)
	var unread uint32
	if mem.received > 0 {
		unread = s.unreadSize(h.diag, snap)
	}
	snap.Receive = s.dumpReceiver(i, mem, win, unread)
	// The kernel does not note when a FIN came.
	snap.Receive.AckOwed = win.receiveStart != snap.receiveNext() || mayOweACK(millis(i.Last_data_recv), o.Fenced) || snap.State.peerClosed()
	if s.err == nil && unread == 0 && holdsOutOfOrder(i, mem) {
		snap.Receive.AckOwed = true // it tells the peer that the data is gone
		if !o.Insist {
			s.err = errOutOfOrder
		}
	}
	snap.Send = s.dumpSender(i, mem, win)
	if s.err == nil && o.UrgentByte != nil && i.Rcv_ooopack > 0 && !snap.State.peerClosed() {
		if mark, found := o.UrgentByte(s.fd, i.Bytes_received); found && h.readUrgentEarly(s, snap, mark) {
			s.err = errUrgentReadEarly
		}
	}
}

// mayOweACK is needed because the kernel counts an ACK that the fence dropped as sent.
func mayOweACK(sinceData, fenced time.Duration) bool { return sinceData < fenced+longestACKDelay }

// holdsOutOfOrder looks for receive memory that nothing else explains. So it
// cannot see out-of-order data behind unread data.
func holdsOutOfOrder(i *info, mem memory) bool {
	return mem.received > 0 && i.Rcv_ooopack > 0 && !i.state().peerClosed()
}

func (s *socket) dumpNegotiated(i *info) Negotiated {
	n := Negotiated{
		Mss:        s.get(tcpMaxSeg), // in repair mode, the peer's limit
		Sack:       i.Options&hasSACK != 0,
		Timestamps: i.Options&hasTimestamps != 0,
	}
	n.SendScale, n.ReceiveScale = i.scales()
	return n
}

// dumpReceiver leaves the receive queue selected, for dumpSender to change.
func (s *socket) dumpReceiver(i *info, mem memory, win windows, unread uint32) Receiver {
	next := s.queueEnd(receiveQueue)
	r := Receiver{
		Seq:         next - count(i.state().peerClosed()),
		Window:      win.receive,
		WindowStart: win.receiveStart,
		WindowClamp: s.get(tcpWindowClamp),
		Buffer:      mem.receiveBuffer,
	}
	if unread > 0 {
		r.Data, r.Urgent = s.peekUnread(unread)
	}
	return r
}

func (s *socket) dumpSender(i *info, mem memory, win windows) Sender {
	// These two count sequence numbers, so a FIN is in them until it is
	// acknowledged or sent.
	queued, unsent := i.Notsent_bytes, i.Notsent_bytes
	if i.Unacked > 0 {
		queued = s.ioctl(unix.SIOCOUTQ)
	}
	fin := count(i.state().writeClosed())
	size := queued - min(queued, fin)
	data, end := s.peekUnacknowledged(size)
	return Sender{
		Seq:       end - fin - size,
		Data:      data,
		Flight:    min(queued-unsent, size),
		FinSent:   fin > 0 && unsent == 0,
		Overdue:   i.Unacked > 0 && (i.Sacked+i.Lost+i.Retrans > 0 || millis(i.Last_data_sent) > micros(i.Rtt)+overdueSlack),
		Window:    win.send,
		MaxWindow: max(win.maxSend, win.send),
		WindowSeq: win.sendSeq,
		Buffer:    mem.sendBuffer,
	}
}
