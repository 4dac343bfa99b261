package repair

import (
	"encoding/binary"
	"time"
)

// A held socket hears nothing, so its keepalive or its user timeout would end
// it if the freeze were long. A user timeout overrides the count of keepalives,
// so one that is 12 days longer suspends both. The socket itself then says that
// it is suspended, and what to go back to, whichever process looks.
const patience = 1 << 30

// For a socket that counts microseconds, Linux 6.12 multiplies the timeout by 1,000 in 32 signed
// bits. That leaves nothing of patience, and holds 35 minutes at most. So a timeout of under
// half that gets a margin too, and a bit that says so, of which nothing is left either.
// A gate with no lease sets those two alone: see datapath/bpf/timers/timeouts.h.
const (
	margin    = 1 << 20
	hasMargin = 1 << 29
)

func suspended(timeout uint32, microseconds bool) uint32 {
	if own := unsuspended(timeout); microseconds && own < margin {
		return own | patience | margin | hasMargin
	}
	return timeout | patience
}

func unsuspended(timeout uint32) uint32 {
	if all := uint32(patience | margin | hasMargin); timeout&all == all {
		return timeout &^ all
	}
	return timeout &^ patience
}

// Suspend keeps a socket's timeouts from ending it, until [Unsuspend].
func Suspend(fd int) error {
	s := &socket{fd: fd}
	if timeout := s.get(tcpUserTimeout); timeout&patience == 0 {
		s.set(tcpUserTimeout, suspended(timeout, s.info().Options&hasMicroseconds != 0))
	}
	return s.err
}

// Unsuspend undoes [Suspend], and does nothing to any other socket.
func Unsuspend(fd int) { UnsuspendBeside(fd, func(int) bool { return false }) }

// UnsuspendBeside is [Unsuspend], but leaves a suspension that the gate has made too, and will end.
func UnsuspendBeside(fd int, gateHasSuspended func(fd int) bool) {
	s := &socket{fd: fd}
	switch timeout := s.get(tcpUserTimeout); {
	case timeout&patience == 0:
	case timeout&hasMargin != 0 && gateHasSuspended(fd):
		s.set(tcpUserTimeout, timeout&^patience)
	default:
		s.set(tcpUserTimeout, unsuspended(timeout))
	}
}

// Endangered reports whether a socket's next timer might end it, were it not suspended.
// A user timeout counts from the first retransmission, until some of that is acknowledged,
// and from the first probe of a shut window, until that is seen to be open.
func Endangered(fd int) bool {
	s := &socket{fd: fd}
	timeout, i := unsuspended(s.get(tcpUserTimeout)), s.info()
	return s.err == nil && i.endangeredBy(timeout)
}

// leastRetries is less than TCP retransmits for with no user timeout, if tcp_retries2 is 5 or TCP_RTO_MAX_MS is at its least.
const leastRetries = 10 * time.Second

func (i *info) endangeredBy(timeout uint32) bool {
	return i.unanswered() && i.state().movable() && (timeout != 0 || i.Retransmits > 0 && millis(i.Last_ack_recv) >= leastRetries)
}

// applyDeadly sets the deadly options, with a user timeout, if only of zero. That stays suspended if a dormant socket's retransmissions or probes may have used it up.
func (s *socket) applyDeadly(options []Option, i *info) {
	var timeout uint32
	for _, o := range options {
		if o.is(tcpUserTimeout) {
			timeout = binary.NativeEndian.Uint32(o.Value)
		} else if known := o.known(); known.deadly {
			s.write(known.sockopt, o.Value)
		}
	}
	if i.endangeredBy(timeout) {
		timeout = suspended(timeout, i.Options&hasMicroseconds != 0)
	}
	s.set(tcpUserTimeout, timeout)
}

// ownOptions takes out of options what this package has set.
func ownOptions(options []Option) (own []Option) {
	for _, o := range options {
		if o.is(tcpUserTimeout) {
			timeout := unsuspended(binary.NativeEndian.Uint32(o.Value))
			if o.Value = bytesOf(&timeout); timeout == 0 {
				continue
			}
		}
		if !o.isBrake() {
			own = append(own, o)
		}
	}
	return own
}

// revive draws an ACK from the peer of a socket whose timers have been going
// off. Otherwise the next might end it, and is as far away as the freeze was long.
// It also asks for a window that this package may have shut.
func (h *Host) revive(s *socket, before *info, mayHaveShut bool) (sent bool) {
	if needed := before.unanswered() || mayHaveShut && before.awaitsWindow(); !needed || !before.state().movable() {
		return false
	}
	if s.get(soKeepAlive) != 0 { // gives the answer time to arrive
		s.set(soKeepAlive, 0)
		s.set(soKeepAlive, 1)
	}
	look := &socket{fd: s.fd}
	s.enterRepair()
	snap := look.outline(before)
	s.leaveRepair()
	if after := look.info(); look.err != nil || !after.sameInput(before) {
		return false // it has heard something, so the outline may be torn
	}
	if before.Unacked > 0 {
		h.nudge(s, snap)
		return true
	}
	local, remote := s.ends()
	probe := snap.flightSegment(local, remote, 0, 0)
	probe.seq, probe.flags = probe.seq-1, flagACK
	if probe.clock = s.get(tcpTimestamp); s.err == nil {
		h.sendHint(probe)
	}
	return true
}

// outline is as much of a snapshot as it takes to make the socket's segments.
func (s *socket) outline(i *info) *Snapshot {
	win := s.windows()
	return &Snapshot{
		State:      i.state(),
		Negotiated: s.dumpNegotiated(i),
		Receive:    Receiver{Seq: s.queueEnd(receiveQueue) - count(i.state().peerClosed()), Window: win.receive, WindowStart: win.receiveStart},
		Send:       s.dumpSender(i, s.memory(), win),
	}
}
