package doctor

import (
	"errors"
	"strings"
	"testing"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/placement"
)

func TestAGatewayOfALargeFleetIsToldThatItCannotAskTheFronts(t *testing.T) {
	answering, silent := reply{peer: peer{name: "front1", role: Front}}, reply{peer: peer{name: "front2", role: Front}, err: errors.New("timed out")}
	for name, c := range map[string]struct {
		role     Role
		gateways int
		front    reply
		want     Status
	}{
		"a large fleet":            {Gateway, placement.PlanningAgents + 1, silent, Warning},
		"whose fronts answer":      {Gateway, placement.PlanningAgents + 1, answering, OK},
		"agents that ask nobody":   {Gateway, placement.PlanningAgents, silent, OK},
		"an operator asks no plan": {Operator, placement.PlanningAgents + 1, silent, OK},
	} {
		e := exam{Config: Config{Role: c.role}, members: fleet.Members{Gateways: make([]fleet.Gateway, c.gateways)}, replies: []reply{c.front}}
		if got := e.checkPeers(); got.Status != c.want || c.want == Warning && !strings.Contains(got.Remedy, "TCP 7405") {
			t.Errorf("%s: %+v", name, got)
		}
	}
}
