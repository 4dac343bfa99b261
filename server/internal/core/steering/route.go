package steering

import (
	"net/netip"
	"time"
)

// An Epoch orders the owners of a bucket or a connection. Every attempt to
// move one uses up an epoch, and the highest wins.
type Epoch uint32

// MaxEpoch is the highest epoch that fits in a gate's route.
const MaxEpoch Epoch = 1<<29 - 1

// A Route tells a gate what to do with a bucket or, overriding that, with one flow.
type Route struct {
	Kind RouteKind
	// Epoch is a bucket's. A flow's route has none.
	Epoch Epoch
	Peer  netip.Addr // for Forward, or with Quiet
	Slot  Slot       // for InHandoff
	// Quiet says that another gateway may have connections of this bucket which its owner
	// has yet to hear of. No unknown tuple is reset, and a Local route sends Peer a copy
	// of each packet that is not for a connection here.
	Quiet bool
	// Ceded, on a bucket's Forward route, tells the next agent that this gateway wants it back.
	Ceded bool
	// SealedUntil is when a flow's Local route takes a SYN again: see [Sealed].
	SealedUntil SealTime
}

// MaxCopies is how many holders can get the copies of one quiet bucket.
const MaxCopies = 16

// A SealTime is on the agents' clock, in ticks of about a quarter of a second. bpf/gate/route.h has them too.
type SealTime uint32

const sealTick = 1 << 28 * time.Nanosecond

// Sealed returns a Local route for a flow, which takes no SYN until a time on the agents' clock.
func Sealed(until time.Duration) Route {
	return Route{Kind: Local, SealedUntil: SealTime(until / sealTick)}
}

// IsSealed reports whether a flow's route takes no SYN just now.
func (r Route) IsSealed(now time.Duration) bool {
	return r.Kind == Local && SealTime(now/sealTick) < r.SealedUntil
}

// RouteKind is the verdict of a Route.
type RouteKind uint8

const (
	// Unknown drops packets in both directions.
	Unknown RouteKind = iota
	// Local delivers packets to this host's sockets, and lets them answer.
	Local
	// Forward passes packets on to Peer, and fences this host's sockets.
	Forward
	// InHandoff follows the phase of the Record in Slot.
	InHandoff
)

// A Slot is the index of a Record in a gate.
type Slot uint16

// Slots is how many records a gate has.
const Slots = 4096

// A Record is a gate's memory of one handoff. Every route in the handoff
// points at it, so one write to Phase switches them all.
type Record struct {
	Phase Phase
	ID    uint64
	Peer  Peer
}

// Phase is how far a handoff has come on this gateway.
type Phase uint32

// phase      incoming packets   outgoing packets
const (
	Free      Phase = iota // decided again      decided again
	Holding                // held               pass, except SYN-ACKs
	Frozen                 // held               fenced
	Committed              // forwarded to Peer  fenced
	Aborted                // delivered          pass
	Dormant                // held               fenced
	Active                 // delivered          pass
)
