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
