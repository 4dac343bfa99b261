package worker

import "errors"

// HostLimit is the key, in a Dial's context, of a function like [context.WithCancel] for a dial from the host.
// It lets relay-edge limit a backend's time, and not count the wait for a move. The agent limits its own dials.
type HostLimit struct{}

// NotFromHost is a key in the context of a Dial that must return [ErrOnlyFromHost] rather than a leg that cannot move.
type NotFromHost struct{}

// ErrOnlyFromHost says that the agent would not dial the backend.
var ErrOnlyFromHost = errors.New("relay: that backend can be dialled only from the host's own address")
