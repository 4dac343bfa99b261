package steering

import "time"

// A LastAck is the last segment of a connection that its server closed first. A TIME_WAIT only repeats it.
type LastAck struct {
	Seq, Ack uint32 // Seq is zero if it is not known, and Ack may be too
	Clock    uint32 // no earlier than any timestamp that the client has been sent; zero if it has none
}

// After returns a with its clock advanced, for a socket that may have repeated it since.
func (a LastAck) After(d time.Duration) LastAck {
	if a.Clock != 0 {
		a.Clock += uint32(d/time.Millisecond) + 1
	}
	return a
}

// Ended stands in for a TIME_WAIT on a gateway that has no such socket. Its numbers fit the segments
// of one connection only, so it has no claim to its tuple, and any number of gateways may keep it.
type Ended struct {
	Flow Flow
	LastAck
	Until time.Duration // on the agents' clock
}

// An EndedKey keeps apart the connections that have used one tuple. bpf/handoff/ended.h makes it too.
type EndedKey struct {
	Flow Flow
	Near uint32 // where the server's stream ended, roughly, so that an earlier acknowledgement finds it; zero if unknown
}

// Key returns e's place in a gate.
func (e Ended) Key() EndedKey {
	if e.Seq == 0 {
		return EndedKey{Flow: e.Flow}
	}
	return EndedKey{e.Flow, e.Seq>>20 + 1}
}
