package admin

import (
	"strings"
	"testing"

	"github.com/tidewater/relay/server/internal/core/fleet"
)

func TestStatusSaysThatNoGatewayIsLeftForNewClients(t *testing.T) {
	m := fleet.Members{Gateways: []fleet.Gateway{
		{Name: "gw1", Mode: fleet.Serving, Life: fleet.Dead},
		{Name: "gw2", Mode: fleet.Drained, Life: fleet.Alive, Unheard: 1},
	}}
	if got := new(Client).statusOf(t.Context(), m).Gateways; !strings.Contains(got[0].Trouble, "undrain") || got[1].Trouble != "" {
		t.Errorf("the status is %+v", got)
	}
}
