package sabotage

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/steering"
)

func TestATrapWithAPortWaitsForAHandoffThatCarriesIt(t *testing.T) {
	t.Chdir(t.TempDir()) // a socket's path must be short
	var s Saboteur
	if err := s.Listen("agent"); err != nil {
		t.Fatal(err)
	}
	trap, err := Set("agent", Order{At: "before-activate", Hang: true, Port: 80})
	if err != nil {
		t.Fatal(err)
	}
	defer trap.Lift()
	adopt := func(id handoff.ID, client, port uint16) handoff.Adopt {
		addr := netip.IPv6Loopback()
		return handoff.Adopt{Handoff: id, Groups: []handoff.Group{{
			Loan: handoff.Loan{Handoff: id, Socket: handoff.SocketID(client)},
			Flow: steering.NewFlow(netip.AddrPortFrom(addr, client), netip.AddrPortFrom(addr, port)),
		}}}
	}
	other, refused, wanted := adopt(1, 1001, 443), adopt(2, 1002, 80), adopt(3, 1003, 80)
	actions := []handoff.Action{other, refused, wanted, handoff.Release{Loans: []handoff.Loan{refused.Groups[0].Loan}}}
	for slot := range steering.Slot(3) {
		actions = append(actions, handoff.SetRecord{Slot: slot, Record: steering.Record{ID: uint64(slot + 1)}}, handoff.SetPhase{Slot: slot, Phase: steering.Active})
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		for _, action := range actions {
			s.Note(action)
			s.Pass(StepOf(action).Before())
		}
	}()
	select {
	case <-trap.Sprung():
	case <-done:
		t.Fatal("it never sprang")
	}
	if got := trap.Carried(); !slices.Equal(got, []steering.Flow{wanted.Groups[0].Flow}) {
		t.Errorf("it caught %v", got)
	}
}
