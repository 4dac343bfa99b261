package install

import (
	"os"
	"strings"
	"testing"
)

func TestAnUpgradeDropsStaleOrdersWithoutSystemdToo(t *testing.T) {
	t.Parallel()
	script, err := os.ReadFile("../../../deploy/debian/postinst")
	check(t, err)
	dir := t.TempDir()
	check(t, os.WriteFile(dir+"/agent-orders.json", nil, 0o600))
	standIns := strings.NewReplacer("/run/", dir+"/absent/", "/var/lib/relay-host", dir, "systemd-sysusers", "true", "relay version", "false")
	run(t, "sh", "-c", standIns.Replace(string(script)), "postinst", "configure", "0.2.0")
	if _, err := os.Stat(dir + "/agent-orders.json"); err == nil {
		t.Error("they are still there")
	}
}
