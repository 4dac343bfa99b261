package drain

import "testing"

func TestNoMoreRemainOfAMoveThanItsGatewayHas(t *testing.T) {
	g := &leftGateway{}
	g.state.Connections = 7
	if p := (&Operation{gateway: g, count: 1000}).Progress(); p.Remaining != 7 {
		t.Errorf("its progress is %+v", p)
	}
}
