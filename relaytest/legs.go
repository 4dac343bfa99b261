package relaytest

import (
	"cmp"
	"errors"
	"math"
	"net"
	"slices"
	"syscall"

	"github.com/tidewater/relay/internal/workerlink"
)

func closeGroup(e workerlink.Entry) {
	for _, fd := range workerlink.Descriptors(e) {
		workerlink.CloseDescriptor(fd)
	}
}

// dial keeps the fleet's lock while it connects, since a group is not asked for meanwhile.
func (f *Fleet) dial(w *worker, d *workerlink.Dial) {
	answer := func(m *workerlink.Dialed, fd int) {
		m.Request = d.GetRequest()
		_ = w.link.Send(&workerlink.Message{Body: &workerlink.Message_Dialed{Dialed: m}}, fd)
	}
	s := w.sockets[d.GetSocket()]
	if s == nil || f.handoffs[s.handoff] != nil {
		answer(&workerlink.Dialed{Refusal: workerlink.Dialed_MOVING, Reason: "the connection is moving"}, workerlink.NoFD)
		return
	}
	c, err := net.DialTimeout("tcp", d.GetBackend(), patience/2)
	if err != nil {
		var errno syscall.Errno
		errors.As(err, &errno)
		answer(&workerlink.Dialed{Reason: err.Error(), Errno: uint32(errno)}, workerlink.NoFD)
		return
	}
	defer c.Close()
	f.dialed++ // it is named from the top, where the kernel's cookies never get
	leg := &workerlink.Leg{Socket: math.MaxUint64 - f.dialed, Backend: d.GetBackend(), Egress: c.LocalAddr().String()}
	s.legs = append(s.legs, leg)
	raw, _ := c.(*net.TCPConn).SyscallConn() // this and Control fail only once it is closed
	_ = raw.Control(func(fd uintptr) { answer(&workerlink.Dialed{Leg: leg}, int(fd)) })
}

// noteClosed takes a socket out of its group. The rest are asked for again.
func (f *Fleet) noteClosed(w *worker, cookie uint64) {
	isIt := func(leg *workerlink.Leg) bool { return leg.GetSocket() == cookie }
	s := w.sockets[cookie]
	delete(w.sockets, cookie)
	for _, other := range w.sockets {
		if s != nil {
			break
		} else if slices.ContainsFunc(other.legs, isIt) {
			s = other
		}
	}
	if s == nil || len(s.legs) == 0 {
		return
	}
	if p := f.passenger(s.handoff, s.cookie); p != nil {
		p.refusal = errors.New("one of its connections ended meanwhile")
	}
	if next := s.legs[0]; s.cookie == cookie {
		s.groupService, s.legs = cmp.Or(s.groupService, s.service), s.legs[1:]
		s.cookie, s.client, s.service = next.GetSocket(), next.GetBackend(), next.GetEgress()
		s.handoff = 0 // no Yield has named this one
		w.sockets[s.cookie] = s
	}
	s.legs = slices.DeleteFunc(s.legs, isIt)
}
