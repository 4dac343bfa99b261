package failover

import (
	"testing"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/steering"
)

func TestNobodyIsDeadUntilEveryFrontHasFencedIt(t *testing.T) {
	g := fleet.Gateway{Name: "gw1", Peer: steering.Peer{Incarnation: 7}, Life: fleet.Dying}
	done := &Report{Fenced: []steering.Peer{g.Peer}}
	for _, other := range []*Report{nil, {Overdue: done.Fenced}, done} {
		verdicts := Verdicts([]fleet.Gateway{g}, Hearing{Report: *done}, Evidence{Fronts: map[string]*Report{"front1": done, "front2": other}})
		if isDead := len(verdicts) == 1 && verdicts[0].To.Life == fleet.Dead; isDead != (other == done) {
			t.Errorf("beside the report %+v, the verdicts are %+v", other, verdicts)
		}
	}
}
