package install

import (
	"os"
	"slices"
	"strings"
	"testing"
)

// A proxy that has the secret refuses a log of 0.1.0, unless it is told not to.
func TestOnlyAnUpgradeLetsProxiesUseAnOpenLog(t *testing.T) {
	const defaults = "/etc/relay/proxy-defaults.env"
	if slices.Index(readUnit(t, "relay-proxy@")["EnvironmentFile"], "-"+defaults) != 0 {
		t.Error("a proxy must read the defaults, and before the operator's files")
	}
	for name, c := range map[string]struct {
		replaced   []string // the version that each installation finds
		used, open bool
	}{
		"new, and then upgraded":   {[]string{"", "1.0"}, true, false},
		"upgraded with no proxies": {[]string{"0.1.0"}, false, false},
		"upgraded twice":           {[]string{"0.1.0", "1.0"}, true, true},
	} {
		root := t.TempDir()
		check(t, os.MkdirAll(root+"/etc/relay", 0o755))
		if c.used {
			check(t, os.WriteFile(root+"/etc/relay/proxy.env", nil, 0o600))
		}
		for _, version := range c.replaced {
			configure(t, root, version)
		}
		if text := run(t, "cat", root+defaults); strings.Contains(text, "\nRELAY_PROXY_OPEN_LOG=yes\n") != c.open {
			t.Errorf("%s:\n%s", name, text)
		}
	}
}

// To delete that file is one way to take the setting out.
func TestAnUpgradeDoesNotOpenWhatTheOperatorHasClosed(t *testing.T) {
	root := t.TempDir()
	defaults := root + "/etc/relay/proxy-defaults.env"
	check(t, os.MkdirAll(root+"/etc/relay", 0o755))
	check(t, os.WriteFile(root+"/etc/relay/proxy.env", nil, 0o600))
	configure(t, root, "0.1.0")
	check(t, os.Remove(defaults))
	configure(t, root, "1.0")
	if text, err := os.ReadFile(defaults); err == nil {
		t.Errorf("it is back:\n%s", text)
	}
}

// configure has no PATH, so the script stops at the first command that would change this host.
func configure(t *testing.T, root, replaced string) {
	run(t, "sh", "-c", `PATH=/nowhere DPKG_ROOT=$0 /bin/sh ../../../deploy/debian/postinst configure "$1"; [ $? = 127 ]`, root, replaced)
}
