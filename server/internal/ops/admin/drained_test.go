package admin

import (
	"testing"

	"github.com/tidewater/relay/server/internal/core/fleet"
)

func TestStatusSaysThatADrainedGatewayIsDead(t *testing.T) {
	got := new(Client).gatewayStatus(t.Context(), fleet.Gateway{Name: "gw1", Mode: fleet.Drained, Life: fleet.Dead})
	if !got.Dead || got.State != "down" || got.Trouble != "" {
		t.Errorf("its status is %+v", got)
	}
}
