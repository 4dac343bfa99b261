package install

import (
	"os"
	"strings"
	"testing"
)

func TestAnUpgradeDropsTheOrdersThatAnOlderDaemonHasIgnored(t *testing.T) {
	t.Parallel()
	script, err := os.ReadFile("../../../deploy/debian/postinst")
	check(t, err)
	for _, keepsOrders := range []bool{true, false} {
		dir := t.TempDir()
		check(t, os.WriteFile(dir+"/agent-orders.json", nil, 0o600))
		if keepsOrders {
			check(t, os.Mkdir(dir+"/run", 0o700))
		}
		standIns := strings.NewReplacer("/run/systemd/system", "/", "/run/relay-host", dir+"/run", "/var/lib/relay-host", dir,
			"systemd-sysusers", "true", "systemd-tmpfiles", "true", "systemctl", "true", "deb-systemd-invoke", "true", "relay version", "false")
		run(t, "sh", "-c", standIns.Replace(string(script)), "postinst", "configure", "0.2.0")
		if _, err := os.Stat(dir + "/agent-orders.json"); (err == nil) != keepsOrders {
			t.Errorf("the running daemon keeps orders: %t; its file: %v", keepsOrders, err)
		}
	}
}
