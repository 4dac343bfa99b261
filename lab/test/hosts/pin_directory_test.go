package hosts

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/labtest"
	"github.com/tidewater/relay/server/lab/test/crowd"
	"github.com/tidewater/relay/server/lab/test/faults/rig"
)

func daemonCommand(r *rig.Rig, node, role string) []string {
	for _, p := range r.MustStatus().Node(node).Processes {
		if p.Role == role {
			text, err := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", p.PID))
			r.Check(err)
			return strings.Split(strings.TrimRight(string(text), "\x00"), "\x00")
		}
	}
	r.Check(fmt.Errorf("%s runs no %s", node, role))
	return nil
}

func TestADaemonWithAnotherPinDirectoryDoesNotStart(t *testing.T) {
	r := rig.Start(t, lab.Options{Gateways: 2, Fronts: 1, Workers: 1, EchoOnly: true})
	clients := crowd.Gather(t, r.Fleet, 50)

	for node, role := range map[string]string{"front1": "front", "gw2": "agent"} {
		argv := daemonCommand(r, node, role)
		argv[slices.Index(argv, "--pin-dir")+1] += "/v2"
		r.Do("kill-agent", node)
		ended := labtest.Run(t, r.Command(node, append([]string{"timeout", "60", "env", "RELAY_CONFIG=" + os.DevNull}, argv...)...))
		if ended.Code != 1 || !strings.Contains(ended.Stderr, "set pin-dir back") {
			t.Fatalf("the %s: exit status %d, and it said: %s", role, ended.Code, ended.Stderr)
		}
		clients.Check()
		r.Do("restart-agent", node)
	}
	r.MustRelay("drain", "gw1")
	r.Do("kill", "gw1")
	clients.Check()
}
