package admin

import (
	"encoding/json"
	"testing"

	wl "github.com/tidewater/relay/internal/workerlink"
	"github.com/tidewater/relay/server/internal/control/wire"
)

func TestABackendIsDownIfAnyProcessSaysSoAndEachProcessCountsOnce(t *testing.T) {
	process := func(pid uint32, health wl.BackendReport_Health, routes ...string) *wire.ProxyReport {
		r := &wl.Report{Listen: ":80"}
		for _, route := range routes {
			r.Backends = append(r.Backends, &wl.BackendReport{Route: route, Address: "a:1", Health: health, Connections: 5})
		}
		return &wire.ProxyReport{Pid: pid, Report: r}
	}
	got, _ := json.Marshal(mergeReports([]GatewayStatus{{Name: "gw1"}, {Name: "gw2"}, {Name: "gw3"}}, []*wire.ProxyReports{
		{Reports: []*wire.ProxyReport{process(1, wl.BackendReport_UP, "/ws", "")}},
		{Reports: []*wire.ProxyReport{process(1, wl.BackendReport_DOWN, ""), process(2, wl.BackendReport_UP, "")}},
		nil,
	}))
	const want = `[{"listen":":80","gateways":["gw1","gw2"],"backends":[{"route":"/ws","addr":"a:1","health":"up","connections":15,"gateways":["gw1"]},` +
		`{"addr":"a:1","health":"down","connections":15,"gateways":["gw1","gw2"],"down_on":["gw2"]}]}]`
	if string(got) != want {
		t.Fatal(string(got))
	}
}
