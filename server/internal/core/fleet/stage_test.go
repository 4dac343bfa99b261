package fleet

import (
	"fmt"
	"testing"

	"github.com/tidewater/relay/internal/testkit"
)

func missingAndUnheard(n int) (m Members) {
	for i := range n {
		m.Gateways = append(m.Gateways, Gateway{Name: fmt.Sprint("gw", i), Life: Alive, Unheard: 1, Skipped: true})
	}
	return m
}

func TestNobodyIsSkippedWhileSeveralMissingGatewaysAreHeardOrNew(t *testing.T) {
	for name, spoil := range map[string]func(*Gateway){
		"heard":               func(g *Gateway) { g.Unheard = 0 },
		"of an earlier store": func(g *Gateway) { *g = g.AsMissing() },
	} {
		m := missingAndUnheard(2 + maxAgentless)
		for i := range maxAgentless {
			m.Gateways[2+i].Unheard = 0
		}
		if len(m.Skipped()) != 2 {
			t.Fatal("they are not skipped")
		}
		if spoil(&m.Gateways[1]); len(m.Skipped()) > 0 {
			t.Errorf("they are skipped, though one too many is %s", name)
		}
	}
}

func TestARackThatGoesWithTheStoresContentsGetsSuccessors(t *testing.T) {
	if len(missingAndUnheard(40).Skipped()) == 0 {
		t.Error("their new clients wait")
	}
}

func TestAGatewayThatGoesWithTheStoreGetsSuccessorsThoughFourOthersHaveNoAgent(t *testing.T) {
	bug := testkit.KnownBug(t, "H12")
	m := missingAndUnheard(5)
	for i := range 4 {
		m.Gateways[i].Unheard = 0
	}
	if len(m.Skipped()) == 0 {
		bug.Errorf("its new clients wait for those agents")
	}
}
