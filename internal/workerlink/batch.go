package workerlink

import (
	"iter"
	"net/netip"
)

// A Step is what a [Batch] does.
type Step uint8

// Each stands for the messages of its name. StepAnswer is Yielded, Adopted or Declined.
const (
	StepYield Step = 1 + iota
	StepAdopt
	StepAnswer
	StepResume
	StepRelease
	StepSuspended // has no flat form, since its descriptors go one at a time

	// These have no other form. They are for groups that were lent in place.
	StepLend
	StepLent
	StepReleased
)

// Reply returns the step that answers a Lend, or a Release that is InPlace.
func (s Step) Reply() Step {
	if s == StepLend {
		return StepLent
	}
	return StepReleased
}

// Flags hold for every entry of a [Batch].
type Flags uint8

// The first three are those of a Yield, and WithReceipt is that of a Release.
const (
	Unhurried Flags = 1 << iota
	Patient
	Overdue
	WithReceipt
	// InPlace lets the answers to a Yield be so. A Release that has it is of such groups, and is answered.
	InPlace
)

// A Batch is one step of one handoff, for any number of groups. It travels as flat
// frames (frame.go), or as a message for each socket if the peer knows no others (messages.go).
type Batch struct {
	Step    Step
	Flags   Flags
	Handoff uint64
	Entries []Entry
}

// An Entry is one socket of a [Batch]. The fields are those of its step's message.
type Entry struct {
	Socket uint64
	Legs   []Entry

	HasFD     bool // in an answer: it is Yielded
	InPlace   bool // or it is, with no descriptor
	KeepAlive bool // and its SO_KEEPALIVE has been turned off for the move
	Declined  bool
	Epoch     uint32
	FD        int
	Reason    string

	Client, Service, GroupService netip.AddrPort // a leg's are its backend and its egress

	Cargo  *Cargo
	Ticket []byte
}

// inOrder yields the sockets as they are sent, which is each group's legs and then its first, and whether each is a leg.
func inOrder(entries []Entry) iter.Seq2[*Entry, bool] {
	return func(yield func(*Entry, bool) bool) {
		for i := range entries {
			for j := range entries[i].Legs {
				if !yield(&entries[i].Legs[j], true) {
					return
				}
			}
			if !yield(&entries[i], false) {
				return
			}
		}
	}
}

// Descriptors returns those of entries and of their legs, in the order in which they are sent.
func Descriptors(entries ...Entry) (fds []int) {
	for e := range inOrder(entries) {
		if e.HasFD {
			fds = append(fds, e.FD)
		}
	}
	return fds
}

// size is about how much memory e takes, without its legs.
func (e *Entry) size() int {
	const fixed = 256
	size := fixed + len(e.Ticket) + len(e.Reason)
	if c := e.Cargo; c != nil {
		size += len(c.State) + len(c.Unread) + len(c.Unflushed) + len(c.unknownFields)
	}
	return size
}
