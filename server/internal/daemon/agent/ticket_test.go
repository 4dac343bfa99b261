package agent

import (
	"slices"
	"testing"

	"github.com/tidewater/relay/server/internal/kernel/repair"
)

func TestATicketOpensOnlyUnchangedAndForItsOwnSocket(t *testing.T) {
	key := newTicketKey([16]byte{1})
	sealed := key.issue(7, &repair.Snapshot{Clock: 9})
	if ticket, err := key.open(7, sealed); err != nil || ticket.dormant.Clock != 9 {
		t.Fatalf("it opened as %v, %v", ticket, err)
	}
	if got, err := key.open(7, key.issue(7, nil)); err != nil || got != (ticket{adopted: true}) {
		t.Errorf("a running socket's opened as %+v, %v", got, err)
	}
	if _, err := key.open(8, sealed); err == nil {
		t.Error("it opened for another socket")
	}
	if _, err := newTicketKey([16]byte{2}).open(7, sealed); err == nil {
		t.Error("it opened in another fleet")
	}
	for i := range sealed {
		forged := slices.Clone(sealed)
		forged[i] ^= 1
		if _, err := key.open(7, forged); err == nil {
			t.Errorf("it opened with byte %d changed", i)
		}
		if _, err := key.open(7, sealed[:i]); err == nil && i > 0 {
			t.Errorf("it opened with only %d bytes", i)
		}
	}
}
