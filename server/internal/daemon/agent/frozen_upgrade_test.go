package agent

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tidewater/relay/internal/workerlink"
	"github.com/tidewater/relay/server/internal/control/wire"
	"github.com/tidewater/relay/server/internal/core/version"
	"github.com/tidewater/relay/server/internal/kernel/repair"
)

func opsAtWire(v *uint32) socketOps {
	ops := new(groupKernel).ops()
	ops.old = &oldFleet{versions: func() version.Fleet { return version.Fleet{Wire: *v} }}
	ops.tickets.old = ops.old
	return ops
}

func TestTheSnapshotOfAGroupOfOneHasNoFieldThatIsNew(t *testing.T) {
	lent, _ := lentGroup(1)
	var got wire.Frozen
	err := proto.Unmarshal(opsAtWire(new(uint32(3))).dump(lent, repair.DumpOptions{}).Snapshot, &got)
	if want := (&wire.Frozen{Socket: got.Socket, Cargo: &workerlink.Cargo{State: []byte{1}}, User: "shop"}); err != nil || len(got.Socket) == 0 || !proto.Equal(&got, want) {
		t.Error(&got, err)
	}
}

func TestSnapshotsAndTicketsAreFlatOnlyOnceTheFleetIsRaised(t *testing.T) {
	var v uint32
	ops, raised := opsAtWire(&v), new(groupKernel).ops()
	for _, v = range []uint32{0, 3, 4} {
		lent, c := lentGroup(3)
		c.Snapshot = ops.dump(lent, repair.DumpOptions{}).Snapshot
		made, err := ops.restore(c, 0, false)
		if err != nil {
			t.Fatal(v, err)
		}
		running := ops.tickets.issue(1, nil)
		for _, data := range [][]byte{c.Snapshot, made.ticket, running} {
			if flat := data[0] == flatMark; flat != (v == 4) {
				t.Errorf("at version %d it made %x", v, data)
			}
		}
		if leg := made.legs[1]; !leg.dormant.TimeWait || !proto.Equal(leg.cargo, lent.legs[1].cargo) || leg.owner != lent.owner {
			t.Errorf("at version %d a leg came as %+v", v, leg)
		}
		if ticket, err := raised.tickets.open(1, made.ticket); err != nil || ticket.dormant.Remote != c.Flow.Client {
			t.Errorf("a dormant socket's ticket of version %d opened as %+v: %v", v, ticket, err)
		}
		if got, err := raised.tickets.open(1, running); err != nil || got != (ticket{adopted: true}) {
			t.Errorf("a running socket's ticket of version %d opened as %+v: %v", v, got, err)
		}
	}
}
