package survey

import (
	"time"

	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/kernel/datapath"
	"github.com/tidewater/relay/server/lab/judge/capture"
)

// Duties are what a gate would do with each packet. A run keeps thousands, so they are small.
type Duties struct {
	Incarnation uint64
	Layout      steering.Layout
	Buckets     []Duty
	Flows       map[steering.Flow]Duty // those that do not follow their buckets
	MayReset    bool                   // its agent has lately read the store

	// Since boot. A leap of its clock voids that right until its agent has asked the store again.
	Asked, Leapt time.Duration
}

// A Duty is a route.
type Duty struct {
	Kind  steering.RouteKind
	Quiet bool
	Peer  [4]byte // the gateway that it forwards to, is in a handoff with, or keeps quiet for
}

// ReadDuties reads only the gate's routes.
func ReadDuties(pinDir string) (Duties, error) {
	gate, layout, err := view(pinDir)
	d := Duties{
		Incarnation: gate.Incarnation, Layout: layout, Buckets: make([]Duty, layout.Buckets), Flows: map[steering.Flow]Duty{},
		MayReset: gate.MayReset, Asked: gate.ResetsUntil - failover.ResetProof, Leapt: gate.Leapt,
	}
	for b := range d.Buckets {
		d.Buckets[b] = dutyOf(gate, gate.Buckets[steering.Bucket(b)])
	}
	for f, route := range gate.Flows {
		route.Quiet = false // on a flow it is only a kind of seal
		d.Flows[f] = dutyOf(gate, route)
	}
	return d, err
}

func dutyOf(gate datapath.View, route steering.Route) Duty {
	duty, peer := Duty{Kind: route.Kind, Quiet: route.Quiet}, route.Peer
	if route.Kind == steering.InHandoff {
		peer = gate.Records[route.Slot].Peer.Addr
	}
	if peer.Is4() {
		duty.Peer = peer.As4()
	}
	return duty
}

// OfBucket returns the duty for a flow's bucket. A gate that was not read has none.
func (d Duties) OfBucket(f capture.Flow) Duty {
	if len(d.Buckets) == 0 {
		return Duty{}
	}
	return d.Buckets[d.Layout.Bucket(steering.NewFlow(f.Client, f.Server))]
}

// Of returns the duty for a flow's packets.
func (d Duties) Of(f capture.Flow) Duty {
	if duty, own := d.Flows[steering.NewFlow(f.Client, f.Server)]; own {
		return duty
	}
	return d.OfBucket(f)
}

// Serves reports whether the gate has a flow's bucket for its own, so that it must answer a SYN.
func (d Duties) Serves(f capture.Flow) bool { return d.OfBucket(f).Kind == steering.Local }

// Settled reports whether it also has the right to reset a tuple that it does not know.
func (d Duties) Settled(f capture.Flow) bool {
	return d.Serves(f) && !d.OfBucket(f).Quiet && d.MayReset
}

// Waits reports whether the route needs word from its peer.
func (d Duty) Waits() bool { return d.Quiet || d.Kind == steering.InHandoff }
