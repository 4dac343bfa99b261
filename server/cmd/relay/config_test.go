package main

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/tidewater/relay/server/internal/ops/cli"
)

// configured parses a command line against a file, and returns the command as it would have run.
func configured(t *testing.T, file, line string) (*cobra.Command, error) {
	t.Helper()
	t.Setenv("RELAY_CONFIG", writeConfig(t, file))
	root := newRootCommand()
	root.SilenceUsage, root.SilenceErrors = true, true
	root.SetArgs(strings.Fields(line))
	for _, cmd := range root.Commands() {
		cmd.RunE = func(*cobra.Command, []string) error { return nil }
	}
	return root.ExecuteC()
}

func writeConfig(t *testing.T, text string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "relay.yaml")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func expectFlags(t *testing.T, file, line string, want map[string]string) {
	t.Helper()
	cmd, err := configured(t, file, line)
	if err != nil {
		t.Fatalf("relay %s: %v", line, err)
	}
	for name, value := range want {
		if got := cmd.Flag(name).Value.String(); got != value {
			t.Errorf("relay %s: %s is %q, want %q", line, name, got, value)
		}
	}
}

func TestAFlagBeatsAVariableBeatsASectionBeatsTheTop(t *testing.T) {
	const file = `
{addr: 10.0.0.1, store: [a, b], name: top, link: top, pin-dir: top, certs: top,
 agent: {name: section, link: section, pin-dir: section}}`
	t.Setenv("RELAY_LAB", "")
	t.Setenv("RELAY_NAME", "variable")
	t.Setenv("RELAY_PIN_DIR", "variable")
	expectFlags(t, file, "agent --name flag --store c",
		map[string]string{"name": "flag", "pin-dir": "variable", "link": "section", "certs": "top", "store": "[c]"})
	expectFlags(t, file, "front", map[string]string{"link": "top", "store": "[a,b]"})
	// To an operator's command, --name is a lab.
	expectFlags(t, file, "status", map[string]string{"name": "", "store": "[a,b]", "certs": "top"})
}

func TestALabOwesNothingToTheHostsFile(t *testing.T) {
	t.Setenv("RELAY_LAB", "mine")
	expectFlags(t, "nonsense", "status", map[string]string{"name": "mine"})
}

func TestTheCommandLineSaysWhichFleet(t *testing.T) {
	t.Setenv("RELAY_LAB", "mine")
	expectFlags(t, "certs: real", "drain gw1 --store a", map[string]string{"name": "", "store": "[a]", "certs": "real"})
	expectFlags(t, "", "drain gw1 --config "+writeConfig(t, "store: b"), map[string]string{"name": "", "store": "[b]"})
	if _, err := configured(t, "", "drain gw1 --store a --name mine"); err == nil {
		t.Error("a store and a lab were both accepted")
	}
	t.Setenv("RELAY_STORE", "a")
	expectFlags(t, "", "drain gw1 --name mine", map[string]string{"name": "mine", "store": "[]"})
	if _, err := configured(t, "", "drain gw1"); err == nil {
		t.Error("$RELAY_STORE and $RELAY_LAB were both accepted")
	}
}

func TestABadSettingIsNamedWithItsOrigin(t *testing.T) {
	for file, want := range map[string]string{
		"log: info\nstoer: a":              `relay.yaml:2: unknown key "stoer"`,
		"front:\n  socket: /s":             `relay.yaml:2: unknown key "socket"; section front takes addr, `,
		"agnet:\n  link: eth1":             `relay.yaml:1: unknown key "agnet"; the sections are agent, `,
		"\naddr: 10.0.0.256":               `relay.yaml:2: bad value "10.0.0.256" for addr`,
		"store-member:\n  wait-for-all: 3": `relay.yaml:2: bad value "3" for wait-for-all`,
		"store-member:\n  member: [a]":     `relay.yaml:2: bad value "a" for member`,
		"metrics: 0.0.0.0:9000":            "would include the VIPs",
		"log-format: xml":                  "it must be text or json",
		"link: [a, b]":                     "relay.yaml:1: link takes one value",
		"link:":                            "relay.yaml:1: link needs a value",
		"link: a\nlink: b":                 "relay.yaml:2: link is given twice",
		"agent: yes":                       "relay.yaml:1: expected lines",
		"link: a\n---\nlink: b":            "more than one YAML document",
		"link: [":                          "relay.yaml: yaml: line 1",
	} {
		if _, err := configured(t, file, "agent --addr 10.0.0.1"); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %s", file, err, want)
		}
	}
	t.Setenv("RELAY_LOG", "loud")
	if _, err := configured(t, "", "agent"); err == nil || !strings.Contains(err.Error(), `$RELAY_LOG: bad value "loud" for log`) {
		t.Errorf("got %v", err)
	}
}

func TestNothingStartsWithABadFile(t *testing.T) {
	for _, path := range []string{writeConfig(t, "stoer: a"), filepath.Join(t.TempDir(), "absent")} {
		// With a good file this would get as far as its certificates, and exit 1.
		if code := cli.Run(t.Context(), newRootCommand(), []string{"agent", "--addr", "10.0.0.1", "--store", "a", "--certs", t.TempDir(), "--config", path}); code != 2 {
			t.Errorf("%s: exit status %d, want 2", path, code)
		}
	}
}

func TestTheExampleLoadsWithAndWithoutItsCommentedLines(t *testing.T) {
	text, err := os.ReadFile("../../../deploy/relay.yaml")
	if err != nil {
		t.Fatal(err)
	}
	full := regexp.MustCompile(`(?m)^( *)#([a-z])`).ReplaceAllString(string(text), "$1$2")
	for _, daemon := range []string{"agent", "front", "store"} {
		expectFlags(t, string(text), daemon, nil)
		expectFlags(t, full, daemon, nil)
	}
	expectFlags(t, full, "agent", map[string]string{"name": "gw1", "store": "[10.0.2.1,10.0.2.2,10.0.2.3]"})
}

func TestAnAgentGuardsBindsUnasked(t *testing.T) {
	expectFlags(t, "addr: 10.0.0.1\nstore: a", "agent", map[string]string{"cgroup": "/sys/fs/cgroup"})
}
