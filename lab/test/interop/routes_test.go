package interop

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/labtest"
)

const routes = `listen: :8000
http: true
backend: [198.18.3.1:9001, {addr: "198.18.3.1:9003", backup: true}]
routes:
  - {path: /ws, backend: 198.18.3.1:9002}
`

func TestAWebSocketBehindAPathKeepsItsClientsWhileEachGatewayLosesPower(t *testing.T) {
	fleet := labtest.Start(t, lab.Options{Gateways: 3, Fronts: 1, Workers: 1, EchoOnly: true, Egress: true})
	startProgram(t, fleet.Command("backbone", "node", "clients/routes/server.js", "9001", "9002")).line()
	config := filepath.Join(t.TempDir(), "edge.yaml")
	if err := os.WriteFile(config, []byte(routes), 0o600); err != nil {
		t.Fatal(err)
	}
	gateways, edges := []string{"gw1", "gw2", "gw3"}, map[string]program{}
	for _, gateway := range gateways {
		edges[gateway] = startEdgeWith(t, fleet, gateway, "--config", config)
	}
	clients := startProgram(t, fleet.Command("client1", "node", "clients/routes/clients.js", fmt.Sprint(fleet.MustStatus().VIP4, ":8000"), "9001", "9002"))
	expectAllAnswered := func() {
		_, _ = fmt.Fprintln(clients.stdin) // if it has ended, so has its output
		t.Log("clients:", clients.line())
	}
	expectAllAnswered()
	expectBackendsShown(t, fleet)
	for i, gateway := range gateways {
		t.Log(fleet.MustRelay("drain", gateway))
		fleet.MustRelay("lab", "fault", "kill", gateway)
		_ = edges[gateway].Kill() // the lab ends only its own processes
		if expectAllAnswered(); i < len(gateways)-1 {
			fleet.MustRelay("lab", "fault", "restart", gateway)
			edges[gateway] = startEdgeWith(t, fleet, gateway, "--config", config)
			fleet.MustRelay("undrain", gateway)
		}
	}
}

// expectBackendsShown waits for the edges' reports, and for their first checks of the backup, which does not listen.
func expectBackendsShown(t *testing.T, fleet *labtest.Fleet) {
	shown := regexp.MustCompile(`\n:8000 +3 +/ws +198.18.3.1:9002 +[1-9]\d+ +up\n:8000 +3 +- +198.18.3.1:9001 +\d+ +up\n:8000 +3 +- +198.18.3.1:9003 +0 +down; a backup\n`)
	for deadline := time.Now().Add(patience); ; time.Sleep(100 * time.Millisecond) {
		if status := fleet.MustRelay("status") + "\n"; shown.MatchString(status) {
			t.Log(status)
			break
		} else if time.Now().After(deadline) {
			t.Fatal(status)
		}
	}
	var client string
	for _, node := range fleet.MustStatus().Nodes {
		if node.Name == "client1" {
			client = node.Addrs[0].String()
		}
	}
	if where := fleet.MustRelay("where", client); !strings.Contains(where, "to the backend 198.18.3.1:9002") {
		t.Fatal(where)
	}
}
