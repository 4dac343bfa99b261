// Package survey lists a gateway's sockets, and what its gate makes of each. It
// asks only the kernel, since the agent may be dead, paused or wrong.
package survey

import (
	"cmp"
	"errors"
	"net/netip"

	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/kernel/datapath"
	"github.com/tidewater/relay/server/internal/kernel/sockdiag"
	"github.com/tidewater/relay/server/lab/judge/capture"
)

// A Standing is what a gateway is to a connection.
type Standing uint8

// The standings.
const (
	Absent  Standing = iota
	Serving          // it has the socket, and the gate lets that send
	Leaving          // it has the socket, fenced for a handoff to Peer that is not decided
	Dormant          // it has a copy from Peer, and has not heard the decision
	Fenced           // it has a socket that no longer counts
	Ended            // it has only a TIME_WAIT, or the numbers that stand in for one
)

// A Socket is one connection on one gateway.
type Socket struct {
	Standing Standing
	Peer     netip.Addr
}

// Sockets are all of one gateway's.
type Sockets map[capture.Flow]Socket

// A Gateway is what a survey found.
type Gateway struct {
	Sockets Sockets
	// Handoffs names the handoff that each socket is in, unless that has aborted.
	Handoffs map[capture.Flow]uint64
	// Owns reports whether a flow's bucket was the gateway's, or in a handoff of its.
	Owns        func(capture.Flow) bool
	Incarnation uint64 // zero if it has no gate yet
}

// Take surveys the gateway in whose network namespace the calling thread is.
func Take(pinDir string) (Gateway, error) {
	// Routes first: a socket that leaves is gone before its bucket can be Local again.
	gate, layout, err := view(pinDir)
	if errors.Is(err, errNoGate) {
		return Gateway{Owns: func(capture.Flow) bool { return false }}, nil
	} else if err != nil {
		return Gateway{}, err
	}
	listed, err := list()
	owns := buckets(gate, layout, func(r steering.Route) bool { return r.Kind == steering.Local || r.Kind == steering.InHandoff })
	sockets := classify(listed, gate, layout)
	return Gateway{sockets, handoffs(sockets, gate, layout), owns, gate.Incarnation}, err
}

// IsHandingOff reports whether a gate is holding packets for a handoff of which it is the source.
func IsHandingOff(pinDir string) (bool, error) {
	gate, _, err := view(pinDir)
	for _, record := range gate.Records {
		if record.Phase == steering.Holding || record.Phase == steering.Frozen {
			return true, err
		}
	}
	return false, err
}

// HasCommittedTo reports whether a gate has committed a handoff that its target has yet to acknowledge.
func HasCommittedTo(pinDir string, target netip.Addr) (bool, error) {
	gate, _, err := view(pinDir)
	for _, record := range gate.Records {
		if record.Phase == steering.Committed && record.Peer.Addr == target {
			return true, err
		}
	}
	return false, err
}

var errNoGate = errors.New("the gateway has booted, and has yet to reach the store")

func view(pinDir string) (datapath.View, steering.Layout, error) {
	var memo struct{ Layout steering.Layout }
	if err := datapath.ReadGateMemo(pinDir, &memo); err != nil || memo.Layout.Buckets == 0 {
		return datapath.View{}, memo.Layout, cmp.Or(err, errNoGate)
	}
	gate, err := datapath.ViewGate(pinDir)
	return gate, memo.Layout, err
}

// buckets returns a test of whether a flow's bucket had a route that matches.
func buckets(gate datapath.View, layout steering.Layout, matches func(steering.Route) bool) func(capture.Flow) bool {
	matched := make([]bool, layout.Buckets)
	for b, route := range gate.Buckets {
		if int(b) < len(matched) {
			matched[b] = matches(route)
		}
	}
	return func(f capture.Flow) bool { return matched[layout.Bucket(steering.NewFlow(f.Client, f.Server))] }
}

func classify(listed []sockdiag.Socket, gate datapath.View, layout steering.Layout) Sockets {
	sockets := Sockets{}
	for _, e := range gate.Ended {
		if gate.Buckets[layout.Bucket(e.Flow)].Kind != steering.Forward { // a past owner's death loses nothing
			sockets[capture.Flow{Server: e.Flow.Service, Client: e.Flow.Client}] = Socket{Standing: Ended}
		}
	}
	for _, s := range listed {
		socket := Socket{Standing: Ended}
		if f := steering.NewFlow(s.Remote, s.Local); !layout.Steers(f) {
			continue
		} else if s.State != sockdiag.TimeWait {
			socket = standing(gate, f, layout.Bucket(f))
		}
		sockets[capture.Flow{Server: s.Local, Client: s.Remote}] = socket
	}
	return sockets
}

// list looks twice, since one look can miss a socket while others come and go.
func list() ([]sockdiag.Socket, error) {
	kernel, err := sockdiag.Open()
	if err != nil {
		return nil, err
	}
	defer kernel.Close()
	first, err := kernel.List()
	second, again := kernel.List()
	return append(first, second...), errors.Join(err, again)
}

func handoffs(sockets Sockets, gate datapath.View, layout steering.Layout) map[capture.Flow]uint64 {
	ids := map[capture.Flow]uint64{}
	for flow, socket := range sockets {
		f := steering.NewFlow(flow.Client, flow.Server)
		if route := routeOf(gate, f, layout.Bucket(f)); route.Kind == steering.InHandoff && socket.Standing != Ended {
			if record := gate.Records[route.Slot]; record.Phase != steering.Free && record.Phase != steering.Aborted {
				ids[flow] = record.ID
			}
		}
	}
	return ids
}

func routeOf(gate datapath.View, f steering.Flow, b steering.Bucket) steering.Route {
	if route, own := gate.Flows[f]; own {
		return route
	}
	return gate.Buckets[b]
}

func standing(gate datapath.View, f steering.Flow, b steering.Bucket) Socket {
	route := routeOf(gate, f, b)
	if route.Kind == steering.Local {
		return Socket{Standing: Serving}
	}
	if route.Kind == steering.InHandoff {
		switch record := gate.Records[route.Slot]; record.Phase {
		case steering.Holding, steering.Aborted, steering.Active:
			return Socket{Standing: Serving}
		case steering.Frozen:
			return Socket{Leaving, record.Peer.Addr}
		case steering.Dormant:
			return Socket{Dormant, record.Peer.Addr}
		}
	}
	return Socket{Standing: Fenced}
}
