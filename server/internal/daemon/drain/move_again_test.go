package drain

import (
	"errors"
	"log/slog"
	"net/netip"
	"testing"
	"testing/synctest"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// A leftGateway has given its buckets away, and their connections never follow.
type leftGateway struct {
	planningGateway
	state State
}

func (g *leftGateway) State() State         { return g.state }
func (*leftGateway) Loads() []steering.Load { return nil }
func (*leftGateway) Unlinked() []string     { return nil }
func (*leftGateway) Retry()                 {}
func (*leftGateway) Traffic() Traffic       { return Traffic{} }

func (*leftGateway) Away([]steering.Bucket) map[netip.Addr][]steering.Bucket { return nil }

func TestAMoveThatIsRunAgainOwesWhatTheFirstLeftBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &leftGateway{state: stuckGateway{}.State()}
		op, _ := New(t.Context(), g, slog.New(slog.DiscardHandler)).Move(t.Context(), "a test", 10, "")
		if err := op.Err(); !errors.Is(err, errStalled) || op.Progress().Remaining != 10 {
			t.Errorf("it ended with %+v: %v", op.Progress(), err)
		}
	})
}

func TestAMoveOwesItsSlowHandshakesUnlessTheyAreFew(t *testing.T) {
	for sent, remaining := range map[int]int{100: 0, 99: 10, 10: 10} {
		synctest.Test(t, func(t *testing.T) {
			g := &leftGateway{state: State{Handshakes: map[steering.Bucket]int{1: 50}, Accepted: map[steering.Bucket]int{1: 10}}}
			g.state.Stragglers = 50
			op := &Operation{gateway: g, sent: []steering.Bucket{1}, sentConns: sent}
			op.logStart(slog.New(slog.DiscardHandler))
			err := op.settle(t.Context())
			if p := op.Progress(); (err != nil) != (remaining > 0) || p.Remaining != remaining || p.Handshakes != 50-remaining {
				t.Errorf("having sent %d, it ended with %+v: %v", sent, p, err)
			}
		})
	}
}
