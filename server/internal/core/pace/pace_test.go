package pace

import (
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/placement"
)

func TestWhatALoanLeavesKeepsItsTurn(t *testing.T) {
	begun, batch := time.Unix(1, 0), placement.Batch{Conns: 100}
	p := SpreadOver(begun, time.Hour, 1000)
	due := p.Due(batch)
	for range 2 {
		if p.Rush(true); !p.Due(batch).Equal(begun) {
			t.Fatalf("a loan is due after %v", p.Due(batch).Sub(begun))
		}
	}
	if p.Rush(false); !p.Due(batch).Equal(due) {
		t.Errorf("afterwards it is due after %v, want %v", p.Due(batch).Sub(begun), due.Sub(begun))
	}
}
