package admin

import (
	"testing"

	"github.com/tidewater/relay/server/internal/control/wire"
)

func TestStatusNamesThePortsThatAGatewayCannotServe(t *testing.T) {
	gateway := func(name, state string, ports map[uint32]string) GatewayStatus {
		return GatewayStatus{Name: name, State: state, said: &wire.GatewayStatus{Ports: ports}}
	}
	all := []GatewayStatus{
		gateway("gw1", "serving", map[uint32]string{80: "", 443: ""}),
		gateway("gw2", "serving", map[uint32]string{443: "it reaches no backend"}),
		gateway("gw3", "drained", map[uint32]string{8000: ""}),
		gateway("gw4", "serving", nil), // an older agent
	}
	noteUnserved(all)
	for i, want := range []string{"", "it reaches no backend; it has no server on port 80, as gw1 has", "", ""} {
		if all[i].Trouble != want {
			t.Errorf("%s: %q, want %q", all[i].Name, all[i].Trouble, want)
		}
	}
}
