package worker

import (
	"context"
	"net"
	"sync"
)

// An application's wrapper passes on only the methods of a relay.Listener or a relay.Conn. This file reaches beneath one with those.

// holders has every Listener that has started and may hold a socket, by the very pointer that its Addr returns.
var holders sync.Map

type holder interface {
	Stoppable
	isClosed() bool
}

// wrapped is the Stoppable of a listener of the application's.
type wrapped struct{ ln net.Listener }

// beneath returns every closed Listener if the wrapper has an address of its own, as one that joins several may.
func (w wrapped) beneath() (closed []holder) {
	own := w.ln.Addr()
	for addr, value := range holders.Range {
		if l := value.(holder); addr == own {
			return []holder{l}
		} else if l.isClosed() {
			closed = append(closed, l)
		}
	}
	return closed
}

// AwaitReturn cannot know whether the wrapper's Accept would ever succeed again.
func (wrapped) AwaitReturn(context.Context) bool { return false }

func (w wrapped) AwaitDelivery() {
	for _, l := range w.beneath() {
		l.AwaitDelivery()
	}
}

func (w wrapped) DelegateBacklogs() {
	for _, l := range w.beneath() {
		l.DelegateBacklogs()
	}
}

func (w wrapped) AwaitBacklogs(ctx context.Context) {
	for _, l := range w.beneath() {
		l.AwaitBacklogs(ctx)
	}
}

// A layer that is about to close a wrapped connection gives one of these to Pin, in place of calling
// that method of [Base]. The text of an error may follow. Nothing is pinned.
const (
	PinExpectFarewell    = "\x00ExpectFarewell"
	PinAbandon           = "\x00Abandon: "
	PinAbandonIfResuming = "\x00AbandonIfResuming: "
)
