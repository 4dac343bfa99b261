package worker

import (
	"context"
	"net"
	"time"
)

// A Base is what a Conn offers the layers above it, besides the methods of a relay.Conn.
type Base interface {
	// MaxState is the size of the largest state that may travel, counting that of every layer.
	MaxState() int
	// InputCapacity is the most input that can be acknowledged if nothing more is read.
	InputCapacity() int
	// Delivered rises as the client acknowledges output.
	Delivered() uint64
	// Hurry is for a layer that is about to close: see backlog.go.
	Hurry()
	// ExpectFarewell is for one whose protocol has told the client that it closes, and lets the client send until it
	// has read that. Input after Close then draws no reset, on which a browser would drop what it has yet to read.
	ExpectFarewell()

	// Abandon says that a move is why the connection is about to be closed, here or on its last worker. That fails the drain.
	Abandon(why error)
	// AbandonIfResuming does so only if it has moved here, and has been neither read nor written since.
	AbandonIfResuming(why error)
	// Unchecked says that the application above the layers has no CheckState, so a Close before its first Read or Write is such a loss too.
	Unchecked()
	// Resuming has the drain that moved the connection here wait until done is called, since Abandon may be.
	Resuming() (done func())

	// These are in stay.go.
	StayForHandshake() (overdue <-chan struct{}, release func())
	StayForRequest() (release func())
	EndsAtDrain(idle bool)
	HeldUp() time.Duration
	Awaited() bool
	GiveUp()
	// Unheard returns how long a handshake's client has been out of reach, or zero if it is not. The first call begins to probe it.
	Unheard() time.Duration

	// Withhold says that the application does not have the connection, until release is called.
	// Meanwhile the listener's Close waits for it, and Handoff does not. closing is closed at that Close.
	Withhold() (closing <-chan struct{}, release func())
	// Unclaim has the connection be new after its Handoff, though it has a layer's state.
	Unclaim()
	// HasInput reports whether input is waiting.
	HasInput() bool
	// Silent reports whether the client has yet to send a byte.
	Silent() bool
	// GiveBackIfSilent hands such a connection off as a new one, if it is in the way of Close or of a drain, unless no other
	// worker could take it, or none did. That is one step with the look, so that the layer cannot read a byte in between.
	GiveBackIfSilent() (given bool)
}

// A Stoppable is what a Listener offers to those who see a server to its end.
type Stoppable interface {
	// AwaitReturn is called when Accept has failed. It waits until Accept is worth calling again, or
	// ctx ends. It returns false once the last socket has gone.
	AwaitReturn(ctx context.Context) bool
	// AwaitDelivery waits while the clients of closed connections are taking their last bytes.
	// It gives up on a client when TCP does, or after Linger.
	AwaitDelivery()
	// DelegateBacklogs says that the caller will use AwaitBacklogs, so Close and Accept need not wait for any.
	DelegateBacklogs()
	// AwaitBacklogs is called after Close. It waits, until ctx ends, while an exit would lose
	// the output of a closed connection, or of a Write that a move took over.
	AwaitBacklogs(ctx context.Context)
}

// A Starter is what a Listener offers to package relaytest, whose user may not have called Accept yet.
type Starter interface{ Start() }

// A Wrapper is a layer's listener.
type Wrapper interface{ Inner() net.Listener }

// Beneath looks beneath every layer of ln.
func Beneath(ln net.Listener) Stoppable {
	switch ln := ln.(type) {
	case Wrapper:
		return Beneath(ln.Inner())
	case Stoppable:
		return ln
	}
	return wrapped{ln}
}
