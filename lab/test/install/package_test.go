package install

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// unpack builds the package, and returns a directory with its files and, in DEBIAN, its scripts.
func unpack(t *testing.T) string {
	root := t.TempDir()
	deb := strings.TrimSpace(run(t, "env", "VERSION=1.2.3", "../../../scripts/build-deb.sh", t.TempDir()))
	run(t, "dpkg-deb", "--raw-extract", deb, root)
	return root
}

func TestThePackage(t *testing.T) {
	t.Parallel()
	root := unpack(t)
	relay := filepath.Join(root, "usr/bin/relay")

	t.Run("knows its version", func(t *testing.T) {
		if said := run(t, relay, "version"); !strings.HasPrefix(said, "relay 1.2.3,") {
			t.Errorf("it says %q", said)
		}
	})

	t.Run("has the lab that its tutorial needs", func(t *testing.T) {
		run(t, relay, "lab", "up", "--help")
		lab, err := filepath.EvalSymlinks(relay + "-lab")
		check(t, err)
		for _, program := range []string{"relay", "relay-store", "relay-proxy", "relay-edge", "echo", "tidewater", "numberer"} {
			_, err := exec.LookPath(filepath.Join(filepath.Dir(lab), program))
			check(t, err)
		}
	})

	t.Run("has documents whose links all lead somewhere", func(t *testing.T) {
		top, _ := filepath.Glob(root + "/usr/share/doc/relay/*.md") // the patterns are good
		below, _ := filepath.Glob(root + "/usr/share/doc/relay/*/*.md")
		if !slices.Contains(top, root+"/usr/share/doc/relay/known-issues.md") {
			t.Errorf("the known issues are not among %v", top)
		}
		for _, page := range append(top, below...) {
			text, err := os.ReadFile(page)
			check(t, err)
			for _, link := range regexp.MustCompile(`\]\(([^):#\s]+)[#)]`).FindAllSubmatch(text, -1) {
				if _, err := os.Stat(filepath.Join(filepath.Dir(page), string(link[1]))); err != nil {
					t.Errorf("%s links to %s", strings.TrimPrefix(page, root), link[1])
				}
			}
		}
	})

	t.Run("has the page that each unit names", func(t *testing.T) {
		units, _ := filepath.Glob(root + "/usr/lib/systemd/system/*.service") // the pattern is good
		for _, unit := range units {
			page := readUnit(t, strings.TrimSuffix(filepath.Base(unit), ".service"))["Documentation"][0]
			if _, err := os.Stat(root + strings.TrimPrefix(page, "file:")); err != nil {
				t.Errorf("%s names %s", filepath.Base(unit), page)
			}
		}
	})

	t.Run("makes certificates", func(t *testing.T) {
		dir := t.TempDir()
		run(t, relay, "certs", "authority", dir+"/ca")
		if exec.Command(relay, "certs", "authority", dir+"/ca").Run() == nil {
			t.Error("it overwrote an authority")
		}
		run(t, relay, "certs", "issue", "--authority", dir+"/ca", "--out", dir, "gw1=10.0.10.1")
		for _, purpose := range []string{"sslclient", "sslserver"} {
			run(t, "openssl", "verify", "-CAfile", dir+"/ca/ca.pem", "-purpose", purpose, "-verify_ip", "10.0.10.1", dir+"/gw1/cert.pem")
		}
	})

	t.Run("has units that systemd accepts", func(t *testing.T) {
		units, err := filepath.Glob(root + "/usr/lib/systemd/system/*.service")
		if err != nil || len(units) == 0 {
			t.Fatalf("no units: %v", err)
		}
		for _, unit := range units {
			// Exposure runs from 0 to 100, and a unit with no sandbox has 96.
			run(t, "systemd-analyze", "security", "--offline=true", "--threshold=30", unit)
		}
		installed := fmt.Sprintf(`mount -t overlay overlay -o lowerdir=%s/usr:/usr /usr && systemd-analyze verify --man=no "$@" 2>&1`, root)
		for i := range units {
			units[i] = strings.TrimPrefix(units[i], root)
		}
		if said := run(t, append([]string{"unshare", "--mount", "sh", "-c", installed, "sh"}, units...)...); strings.Contains(said, "relay") {
			t.Error(said)
		}
	})
}

// systemd stops units in the reverse of this order, and restarts a unit along with those that it needs.
func TestOnlyAShutdownDrains(t *testing.T) {
	drain, worker := readUnit(t, "relay-drain"), readUnit(t, "relay-echo@")
	for _, earlier := range []string{"relay-agent.service", "network.target"} {
		if !slices.Contains(drain["After"], earlier) {
			t.Errorf("%s may stop before the drain", earlier)
		}
	}
	if !slices.Contains(worker["Before"], "relay-drain.service") {
		t.Error("a worker may stop before the drain")
	}
	for _, tie := range []string{"Requires", "Requisite", "BindsTo", "PartOf"} {
		if tied := append(drain[tie], worker[tie]...); len(tied) > 0 {
			t.Errorf("through %s, restarting %v would drain or stop a worker", tie, tied)
		}
	}
}

// systemd restarts no unit that it is about to stop, as it is the agent's throughout a shutdown's drain.
// So something else must. TestUpkeepUnderSystemd, in lab/test/kernels, has the real systemd.
func TestAnAgentThatCrashesInAShutdownIsStartedAgain(t *testing.T) {
	drain, revive := readUnit(t, "relay-drain"), readUnit(t, "relay-revive")
	if !slices.Contains(drain["Wants"], "relay-revive.service") {
		t.Fatal("only Restart= would start it again")
	}
	if slices.Contains(slices.Concat(drain["After"], drain["Before"]), "relay-revive.service") ||
		slices.Contains(slices.Concat(revive["After"], revive["Before"]), "relay-drain.service") {
		t.Error("the two units would not stop side by side")
	}

	// The agent fails once the drain is under way, and that ends once it is back. The others were not running.
	const systemctl = `#!/bin/sh
cd "$(dirname "$0")"
case $* in
is-system-running) echo stopping ;;
"is-active relay-drain.service") if [ -e asked ]; then echo inactive; else echo deactivating; touch crashed; fi ;;
"is-active relay-agent.service") if [ -e crashed ]; then echo failed; else echo active; fi ;;
is-active*) echo inactive ;;
*) echo "$*" >>asked ;;
esac
`
	dir := t.TempDir()
	check(t, os.WriteFile(dir+"/script", []byte(systemctl), 0o644))
	run(t, "install", dir+"/script", dir+"/systemctl") // a child of this process could still have the first open for writing
	run(t, append([]string{"timeout", "2m", "env", "PATH=" + dir + ":" + os.Getenv("PATH"), "../../../deploy/systemd/revive"}, revive["ExecStop"][1:]...)...)
	const want = "start --no-block --job-mode=ignore-dependencies relay-agent.service\nstop --no-block relay-agent.service\n"
	if asked := run(t, "cat", dir+"/asked"); asked != want {
		t.Errorf("systemd was asked:\n%s", asked)
	}
}

// readUnit returns the words of each setting.
func readUnit(t *testing.T, name string) map[string][]string {
	text, err := os.ReadFile("../../../deploy/systemd/" + name + ".service")
	check(t, err)
	unit := map[string][]string{}
	for line := range strings.Lines(string(text)) {
		if key, value, ok := strings.Cut(line, "="); ok {
			unit[key] = append(unit[key], strings.Fields(value)...)
		}
	}
	return unit
}

func run(t *testing.T, argv ...string) string {
	t.Helper()
	var stderr strings.Builder
	cmd := exec.CommandContext(t.Context(), argv[0], argv[1:]...)
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("%s: %v\n%s%s", strings.Join(argv, " "), err, out, &stderr)
	}
	return string(out)
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
