package repair

import (
	"errors"
	"math"

	"golang.org/x/sys/unix"
)

// fillQueues takes a primed socket to the snapshot's queues and state. The
// order of the two FINs decides the state.
func (r *restorer) fillQueues() {
	r.fillReceiveQueue()
	state := r.snap.State
	if state == CloseWait || state == LastAck {
		r.receiveFIN()
	}
	r.fillFlight()
	r.fillUnsent()
	if state == Closing {
		r.receiveFIN()
	}
	if state == FinWait2 {
		r.inject(r.fromPeer(r.snap.Receive.Seq, r.snap.Send.Seq+1))
	}
	if state != Established {
		r.await("state "+state.String(), func() bool { i := r.info(); return i.state() == state })
	}
}

// receiveStart is the sequence number of the first unread byte.
func (r *restorer) receiveStart() uint32 {
	receive := r.snap.Receive
	return receive.Seq - uint32(len(receive.Data)) - count(receive.Urgent != nil)
}

func (r *restorer) fillReceiveQueue() {
	receive := r.snap.Receive
	data := receive.Data
	if len(data) == 0 && receive.Urgent == nil {
		return
	}
	r.setBuffer(soRcvBufForce, math.MaxInt32)
	r.set(tcpRepairQueue, receiveQueue)
	if urgent := receive.Urgent; urgent != nil {
		r.enqueue(data[:urgent.Offset])
		data = data[urgent.Offset:]
		seg := r.fromPeer(r.receiveStart()+urgent.Offset, r.snap.Send.Seq)
		seg.flags |= flagURG
		seg.payload = []byte{byte(urgent.Value)}
		r.receiveOne("the urgent byte", seg)
		if _, offered := r.offeredUrgent(); !offered {
			r.check("marking the urgent byte", errors.New("the mark is on another byte: set net.ipv4.tcp_stdurg to 0"))
		}
	}
	r.enqueue(data)
	r.setBuffer(soRcvBufForce, receive.Buffer)
}

func (r *restorer) receiveFIN() {
	seg := r.fromPeer(r.snap.Receive.Seq, r.snap.Send.Seq)
	seg.flags |= flagFIN
	r.receiveOne("the peer's FIN", seg)
}

// receiveOne injects a segment that takes one sequence number.
func (r *restorer) receiveOne(what string, seg segment) {
	r.shutSendWindow(seg.seq)
	r.inject(seg)
	r.await(what, func() bool { return r.queueEnd(receiveQueue) == seg.seq+1 })
}

// shutSendWindow keeps the socket from sending, and lets it receive at next.
func (r *restorer) shutSendWindow(next uint32) {
	r.setWindows(windows{sendSeq: next, maxSend: r.snap.Send.MaxWindow, receive: math.MaxUint16, receiveStart: next})
}

// fillFlight queues what the source had sent, as sent. Were any of it left
// unsent, the kernel would discard the peer's ACKs as premature.
func (r *restorer) fillFlight() {
	send := r.snap.Send
	if r.born && r.snap.Queued() == 0 && r.snap.State == Established && r.snap.Receive.Urgent == nil {
		return // no queue was ever selected
	}
	if send.Flight > 0 || send.FinSent {
		r.set(tcpRepairQueue, sendQueue)
		r.enqueue(send.Data[:send.Flight])
	}
	if send.FinSent {
		r.closeWrite()
	}
	r.set(tcpRepairQueue, noQueue)
}

// fillUnsent queues the rest. Repair mode would mark it as sent, so it is
// written the ordinary way, behind a shut window.
func (r *restorer) fillUnsent() {
	send := r.snap.Send
	unsent, fin := send.Data[send.Flight:], r.snap.State.writeClosed() && !send.FinSent
	if len(unsent) == 0 && !fin {
		return
	}
	r.shutSendWindow(r.snap.Receive.Seq)
	// If this process dies here, the socket must not linger as an orphan.
	r.write(soLinger, bytesOf(&unix.Linger{Onoff: 1}))
	r.set(tcpNotSentLowat, math.MaxInt32)
	r.leaveRepair()
	r.enqueue(unsent)
	if fin {
		r.closeWrite()
	}
	r.enterRepair()
	r.set(tcpNotSentLowat, 0)
	r.write(soLinger, bytesOf(&unix.Linger{}))
}

func (s *socket) enqueue(data []byte) {
	for len(data) > 0 && s.err == nil {
		n, err := unix.SendmsgN(s.fd, data, nil, nil, unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL)
		s.check("filling a queue", err)
		data = data[n:]
	}
}

func (s *socket) closeWrite() {
	if s.err == nil {
		s.check("queueing our FIN", unix.Shutdown(s.fd, unix.SHUT_WR))
	}
}
