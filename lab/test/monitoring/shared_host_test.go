package monitoring

import (
	"testing"

	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/labtest"
)

func TestEachDaemonOfAHostHasItsOwnAlert(t *testing.T) {
	w := watch(t, labtest.Start(t, lab.Options{Gateways: 2, Fronts: lab.OnGateways, EchoOnly: true}))
	w.MustRelay("lab", "fault", "kill-agent", "gw1")
	w.MustRelay("lab", "fault", "kill-agent", "gw2", "front")
	w.Await(`count(ALERTS{alertstate="firing", alertname="RelayDaemonDown"}) == 2 and count(up) == 4`)
}

func TestAGatewayIsReadyThoughItsAgentRestartedWithoutTheStore(t *testing.T) {
	w := watch(t, labtest.Start(t, lab.Options{Gateways: 1, Fronts: 1, EchoOnly: true}))
	w.MustRelay("lab", "fault", "kill", "store1")
	w.MustRelay("lab", "fault", "kill-agent", "gw1")
	w.Await(`up{instance="gw1"} == 0`)
	w.MustRelay("lab", "fault", "restart-agent", "gw1")
	w.Await(`relay_ready{instance="gw1"} == 1 and on (instance) relay_mode{mode="serving"} == 1`)
}
