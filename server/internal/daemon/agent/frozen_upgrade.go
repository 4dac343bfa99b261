package agent

import (
	"cmp"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/tidewater/relay/internal/workerlink"
	"github.com/tidewater/relay/server/internal/control/wire"
	"github.com/tidewater/relay/server/internal/core/version"
	"github.com/tidewater/relay/server/internal/kernel/repair"
)

// Below version 4 of the wire protocol, a frozen group and a ticket are nested protocol buffers. A ticket
// never leaves its host, but such a fleet may go back to an agent that has to open it.

const wireWithFlatSnapshots = 4

// An oldFleet knows whether the fleet is still below that version. A nil one never is.
type oldFleet struct {
	versions func() version.Fleet
	raised   atomic.Bool // versions only rise
}

func (f *oldFleet) lasts() bool {
	if f == nil || f.raised.Load() {
		return false
	}
	if f.versions().Wire < wireWithFlatSnapshots {
		return true
	}
	f.raised.Store(true)
	return false
}

func (g frozenGroup) appendNested(buf []byte) []byte {
	parts := make([]*wire.Frozen, len(g.sockets))
	for i, s := range g.sockets {
		parts[i] = &wire.Frozen{Socket: s.state.Nested(), Cargo: s.cargo}
	}
	parts[0].User, parts[0].Legs = g.user, parts[1:]
	buf, _ = proto.MarshalOptions{}.MarshalAppend(buf, parts[0]) // a user's name that is not UTF-8 leaves what no target will restore
	return buf
}

func (g *frozenGroup) decodeNested(data []byte) error {
	first := &wire.Frozen{}
	if err := proto.Unmarshal(data, first); err != nil || first.User == "" {
		return err
	}
	g.user = first.User
	for _, part := range append([]*wire.Frozen{first}, first.Legs...) {
		s := frozenSocket{&repair.Snapshot{}, cmp.Or(part.Cargo, &workerlink.Cargo{})}
		if err := s.state.DecodeNested(part.Socket); err != nil {
			return err
		}
		g.sockets = append(g.sockets, s)
	}
	return nil
}

func nestedTicket(dormant *repair.Snapshot) []byte {
	t := &wire.Ticket{Adopted: true}
	if dormant != nil {
		t.Socket = dormant.Nested()
	}
	body, _ := proto.Marshal(t) // it has no field that can fail
	return body
}

func readNestedTicket(body []byte) (ticket, error) {
	t := &wire.Ticket{}
	if err := proto.Unmarshal(body, t); err != nil || len(t.Socket) == 0 {
		return ticket{adopted: t.Adopted}, err
	}
	dormant := &repair.Snapshot{}
	return ticket{true, dormant}, dormant.DecodeNested(t.Socket)
}
