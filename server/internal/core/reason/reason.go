// Package reason says why something was refused, given up or left waiting.
// Programs decide by a reason's [Code]. Its text is only for people.
package reason

import (
	"errors"
	"fmt"
)

// A Code is a kind of reason. Package wire sends these numbers, so add new ones at the end.
type Code uint8

// The codes.
const (
	None               Code = iota
	Other                   // one that this version does not know
	Overload                // a bound on memory, descriptors or handoffs
	Unreachable             // the peer is down, or cannot be called
	Timeout                 // a deadline of the protocol passed
	NoWorker                // no worker is there to take or give the connection
	NotServing              // the gateway is draining or drained
	Starting                // its agent has yet to join the fleet
	NoStore                 // the store cannot be reached, or has lost a record
	NoLease                 // no front answers the gateway
	Restart                 // the agent restarted, or is stopping
	Busy                    // the bucket is in another handoff
	Stale                   // the request was made on old information
	Malformed               // the request breaks the protocol
	ConnectionsRefused      // the target could install none of the connections
	Application             // the application declined, or was too slow
	NotOptedIn              // the application does not hand connections off at all
	Socket                  // the kernel cannot move the socket, or not now
	Handshake               // the connection is still half-open
	Closed                  // the connection ended meanwhile
	LockedOut               // a roll may be running its hook on the gateway
	Moving                  // the connection is on its way to another gateway
	NoAddress               // there is no egress address and port for a leg
	CutOff                  // a drain or a move has ended connections, and another might end more
	Cancelled               // somebody has stopped the drain or the move
	count
)

var names = [count]string{
	None: "none", Other: "other", Overload: "overload", Unreachable: "unreachable", Timeout: "timeout",
	NoWorker: "no_worker", NotServing: "not_serving", Starting: "starting", NoStore: "no_store", NoLease: "no_lease",
	Restart: "restart", Busy: "busy", Stale: "stale", Malformed: "malformed", ConnectionsRefused: "connections_refused",
	Application: "application", NotOptedIn: "not_opted_in", Socket: "socket", Handshake: "handshake", Closed: "closed",
	LockedOut: "locked_out", Moving: "moving", NoAddress: "no_address", CutOff: "cut_off", Cancelled: "cancelled",
}

// String is the code's name in metrics, logs and JSON.
func (c Code) String() string { return names[Known(int(c))] }

// Codes returns every code but None.
func Codes() (all []Code) {
	for c := Other; c < count; c++ {
		all = append(all, c)
	}
	return all
}

// Known returns the code with this number, or Other if this version has none.
func Known(number int) Code {
	if number < 0 || number >= int(count) {
		return Other
	}
	return Code(number)
}

// A Reason is a code with a sentence. The zero Reason means that nothing is wrong.
type Reason struct {
	Code Code
	Text string
}

// Because returns a reason of this kind.
func (c Code) Because(text string) Reason { return Reason{c, text} }

// Becausef is Because with a format.
func (c Code) Becausef(format string, args ...any) Reason {
	return Reason{c, fmt.Sprintf(format, args...)}
}

// For returns the reason that err carries, or else one of this kind. It is zero if err is nil.
func (c Code) For(err error) Reason {
	if err == nil {
		return Reason{}
	}
	if r, ok := errors.AsType[Reason](err); ok {
		c = r.Code
	}
	return Reason{c, err.Error()}
}

// Of returns the code that err carries: None if it is nil, and Other if it carries none.
func Of(err error) Code { return Other.For(err).Code }

// Given reports whether r is a reason at all.
func (r Reason) Given() bool { return r.Code != None }

func (r Reason) Error() string { return r.Text }

// In reports whether any of the errors that err wraps or joins is a reason of this kind.
func (c Code) In(err error) bool { return errors.Is(err, Reason{Code: c}) }

// Is lets a Reason with no text stand for all of its kind.
func (r Reason) Is(target error) bool { return target == Reason{Code: r.Code} }
