//go:build linux

package relay

import (
	"errors"
	"strings"
	"syscall"

	"github.com/tidewater/relay/internal/workerlink"
)

// maxReason bounds a reason, which may quote the application's error.
const maxReason = 512

func helloMessage(l *listener, listening bool) *workerlink.Message {
	return &workerlink.Message{Body: &workerlink.Message_Hello{Hello: &workerlink.Hello{
		Version: workerlink.Version, Port: uint32(l.addr.Port), Capacity: uint32(capacity()), Listening: listening, Beacon: l.beacon.Name,
		Stationary: l.stationary.Load(), WantsVips: listening,
	}}}
}

func readyMessage() *workerlink.Message {
	return &workerlink.Message{Body: &workerlink.Message_Ready{Ready: &workerlink.Ready{}}}
}

func retireMessage() *workerlink.Message {
	return &workerlink.Message{Body: &workerlink.Message_Retire{Retire: &workerlink.Retire{}}}
}

func openedMessage(s *socket) *workerlink.Message {
	return &workerlink.Message{Body: &workerlink.Message_Opened{Opened: &workerlink.Opened{
		Socket: s.cookie, Client: s.client.String(), Service: s.service.String(), Epoch: s.epoch,
	}}}
}

func closedMessage(s *socket) *workerlink.Message {
	return &workerlink.Message{Body: &workerlink.Message_Closed{Closed: &workerlink.Closed{Socket: s.cookie}}}
}

func availableMessage(s *socket) *workerlink.Message {
	return &workerlink.Message{Body: &workerlink.Message_Available{Available: &workerlink.Available{Socket: s.cookie}}}
}

func abandonedMessage(s *socket) *workerlink.Message {
	return &workerlink.Message{Body: &workerlink.Message_Abandoned{Abandoned: &workerlink.Abandoned{Socket: s.cookie}}}
}

func suspendedMessage(s *socket) *workerlink.Message {
	return &workerlink.Message{Body: &workerlink.Message_Suspended{Suspended: &workerlink.Suspended{
		Handoff: s.handoff, Socket: s.cookie, Ticket: s.ticket,
	}}}
}

func keepMessage(l *listener) *workerlink.Message {
	return &workerlink.Message{Body: &workerlink.Message_Keep{Keep: &workerlink.Keep{Hello: helloMessage(l, false).GetHello()}}}
}

func litMessage() *workerlink.Message {
	return &workerlink.Message{Body: &workerlink.Message_Lit{Lit: &workerlink.Lit{}}}
}

func copyMessage(s *socket, row uint32) *workerlink.Message {
	return &workerlink.Message{Body: &workerlink.Message_Copy{Copy: &workerlink.Copy{
		Row: row, Opened: openedMessage(s).GetOpened(), Cargo: cargoOf(s), Handoff: s.handoff, Ticket: s.ticket,
	}}}
}

func cargoOf(s *socket) *workerlink.Cargo {
	cargo := &workerlink.Cargo{
		State: s.state, Unread: s.unread, Unflushed: s.unflushed,
		Resumed: s.resumed, WriteClosed: s.writeClosed, Closed: s.closed, Untouched: !s.touched,
		Patience: int64(s.patience), Ahead: s.ahead, Failure: uint32(s.errno()),
	}
	if own := s.ownLinger; own != nil && own.Onoff != 0 {
		cargo.Linger = &own.Linger
	}
	return cargo
}

func (s *socket) errno() (errno syscall.Errno) {
	errors.As(s.broken, &errno)
	return errno
}

func yieldedMessage(s *socket) *workerlink.Message {
	return &workerlink.Message{Body: &workerlink.Message_Yielded{Yielded: &workerlink.Yielded{
		Handoff: s.handoff, Socket: s.cookie, Cargo: cargoOf(s),
	}}}
}

func adoptedMessage(s *socket) *workerlink.Message {
	return &workerlink.Message{Body: &workerlink.Message_Adopted{Adopted: &workerlink.Adopted{
		Handoff: s.handoff, Socket: s.cookie,
	}}}
}

func declinedMessage(handoff, cookie uint64, reason string) *workerlink.Message {
	// A string that is not UTF-8 cannot be encoded, and would end the link.
	reason = strings.ToValidUTF8(reason[:min(len(reason), maxReason)], "?")
	return &workerlink.Message{Body: &workerlink.Message_Declined{Declined: &workerlink.Declined{
		Handoff: handoff, Socket: cookie, Reason: reason,
	}}}
}
