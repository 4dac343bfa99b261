package repair

import (
	"fmt"
	"math"

	"golang.org/x/sys/unix"
)

var errUrgentReadEarly = fmt.Errorf("%w: an urgent byte has been read, and data before it has yet to come", ErrNotNow)

// readUrgentEarly reports whether the application has read an urgent byte that came out of order.
// A move would leave that behind, and the peer's repeat would offer it again.
//
// Such a socket looks like one with no mark, as it would if the kernel had dropped that segment. So it is shown
// the mark again. One that has had it takes no notice, and any other begins to wait for the byte.
func (h *Host) readUrgentEarly(s *socket, snap *Snapshot, mark uint32) bool {
	next, edge := snap.receiveNext(), snap.Receive.WindowStart+snap.Receive.Window
	if int32(mark-next) < 0 || int32(edge-mark) <= 0 || s.get(soOOBInline) != 0 || s.expectsUrgent() {
		return false
	}
	local, remote := snap.Ends()
	win := s.windows()
	seg := segment{from: remote, to: local, seq: mark, ack: snap.Send.Seq, flags: flagACK | flagURG}
	seg.window = uint16(min(win.send>>snap.Negotiated.SendScale, math.MaxUint16))
	s.check("repeating the urgent mark", h.sendSegment(seg))
	s.setWindows(win) // or the peer's earlier segments could no longer change them
	return !s.expectsUrgent()
}

func (s *socket) expectsUrgent() bool {
	_, _, err := unix.Recvfrom(s.fd, make([]byte, 1), unix.MSG_OOB|unix.MSG_PEEK)
	return err != unix.EINVAL
}
