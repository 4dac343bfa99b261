package install

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestNoUnitStartsWithoutASettingThatSystemdPassesOver(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"relay-proxy@", "relay-proxy-log", "relay-edge@"} {
		unit := readUnit(t, name)
		for _, file := range append(unit["EnvironmentFile"], "+/usr/lib/relay/check-env") {
			if !slices.Contains(unit["ExecStartPre"], strings.TrimPrefix(file, "-")) {
				t.Errorf("%s's check lacks %s", name, file)
			}
		}
	}
	file := filepath.Join(t.TempDir(), "proxy.env")
	for text, cause := range map[string]string{
		"SECRET=hidden\r\n":                "",
		"\ufeff# a note\nSECRET=hidden\n":  "",
		"ARGS=\"--path /export \"\n":       "",
		"\ufeffSECRET=hidden\n":            "byte order mark",
		"\xff\xfeS\x00=\x00x\x00":          "UTF-8",
		"# a note\nexport SECRET=hidden\n": "export",
	} {
		check(t, os.WriteFile(file, []byte(text), 0o600))
		out, err := exec.CommandContext(t.Context(), "../../../deploy/systemd/check-env", file+".absent", file).CombinedOutput()
		if (err != nil) != (cause != "") || !strings.Contains(string(out), cause) || strings.Contains(string(out), "hidden") {
			t.Errorf("%q: %v: %s", text, err, out)
		}
	}
}

// systemd takes all that follows such a quote for one value.
func TestNoUnitStartsWithoutASettingThatAnUnclosedQuoteHides(t *testing.T) {
	t.Parallel()
	file := filepath.Join(t.TempDir(), "proxy.env")
	const args, secret = "RELAY_PROXY_LOG_ARGS=", "RELAY_PROXY_SECRET=hidden"
	for _, c := range []struct {
		text    string
		read    []string // by systemd
		refused bool
	}{
		{args + "\"--route\n" + secret, []string{args + "--route\n" + secret}, true},
		{args + "--route \\\n" + secret, []string{args + "--route " + secret}, true},
		{"RELAY_PROXY_SECRET: hidden\n", nil, true},
		{args + "\"--route\n\"\n  " + secret, []string{args + "--route\n", secret}, false},
		{args + "\n#" + secret, []string{args}, false},
	} {
		check(t, os.WriteFile(file, []byte(c.text), 0o600))
		cmd := exec.CommandContext(t.Context(), "../../../deploy/systemd/check-env", file+".absent", file)
		cmd.Env = append([]string{"PATH=/usr/bin:/bin"}, c.read...)
		out, err := cmd.CombinedOutput()
		if (err != nil) != c.refused || strings.Contains(string(out), "RELAY_PROXY_SECRET") != c.refused || strings.Contains(string(out), "hidden") {
			t.Errorf("%q: %v: %s", c.text, err, out)
		}
	}
}
