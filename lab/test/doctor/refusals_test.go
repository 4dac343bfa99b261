package doctor

import (
	"os"
	"testing"
)

func TestWhatTheAgentWouldRefuse(t *testing.T) {
	c := open(t, 1)
	c.expect(on("gw1", "--cgroup", t.TempDir()), "warning cgroup", "is not on cgroup v2", "every worker but root's")
	others := c.Dir() + "/nodes/gw2/run/cgroup"
	if _, err := os.Stat(others); err == nil { // the machine may have no cgroup v2
		c.expect(on("gw1", "--cgroup", others), "warning cgroup", "is not in "+others)
	}
	withoutLegacy := []string{"unshare", "--mount", "sh", "-ec", `mount -t tmpfs none /proc/$$/net; exec "$@"`, "sh"}
	c.expect(visit{node: "gw1", under: withoutLegacy}, "failed firewall", "will not start", "modprobe -a ip_tables")
}
