package upgrade

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/tidewater/relay/server/lab/labtest"
)

// An edit replaces the one match of a pattern, in a file named from the module's root.
type edit struct{ file, pattern, with string }

const versions = "server/internal/core/version/version.go"

// The next release speaks one version more, and its programs count packets in a map of their own.
var nextRelease = []edit{
	{versions, `(Wire = .*Newest: )`, "${1}1 + "},
	{versions, `(Records = .*Newest: )`, "${1}1 + "},
	{"server/internal/kernel/datapath/bpf/common.h", `INLINE void count\(__u32 counter\)\n{`, `
struct {
	__uint(type, BPF_MAP_TYPE_ARRAY);
	__uint(max_entries, 1);
	__type(key, __u32);
	__type(value, __u64);
} added SEC(".maps");

$0
	__u32 zero = 0;
	__u64 *seen = bpf_map_lookup_elem(&added, &zero);
	if (seen)
		++*seen;`},
}

// The one after that has dropped this release's versions.
var releaseAfterNext = []edit{
	{versions, `(Wire = .*Oldest: )\d+, Newest: (\d+)`, "${1}1 + ${2}, Newest: 1 + ${2}"},
	{versions, `(Records = .*Oldest: )\d+, Newest: (\d+)`, "${1}1 + ${2}, Newest: 1 + ${2}"},
}

// Somebody changed a map, and forgot to raise the version.
var reshaped = []edit{{"server/internal/kernel/datapath/bpf/common.h", `max_entries, 64\)`, "max_entries, 128)"}}

// A far later release has another tunnel, and no longer speaks this one's protocol.
var farRelease = []edit{
	{versions, `(Wire = .*)Oldest: \d+, Newest: \d+`, "${1}Oldest: 98, Newest: 99"},
	{"server/internal/kernel/datapath/bpf/packet/tunnel.h", `TUNNEL_VERSION \d+`, "TUNNEL_VERSION 99"},
}

// build compiles relay, eBPF included, from the current source with edits.
func build(t *testing.T, release string, edits []edit) string {
	t.Helper()
	root := labtest.Root()
	dir := t.TempDir()
	const bpf = "server/internal/kernel/datapath/bpf"
	for _, sub := range []string{bpf, filepath.Dir(versions)} {
		check(t, os.CopyFS(filepath.Join(dir, sub), os.DirFS(filepath.Join(root, sub))))
	}
	for _, e := range edits {
		e.apply(t, dir)
	}

	replace := map[string]string{filepath.Join(root, versions): filepath.Join(dir, versions)}
	for _, program := range []string{"front", "gate"} {
		run(t, dir, "clang-14", "-target", "bpfel", "-mcpu=v3", "-O2", "-g", "-c", filepath.Join(bpf, program+".c"), "-o", program+".o",
			"-idirafter", "/usr/include/x86_64-linux-gnu", "-idirafter", "/usr/include/aarch64-linux-gnu")
		replace[filepath.Join(root, "server/internal/kernel/datapath", program+"_bpfel.o")] = filepath.Join(dir, program+".o")
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replace})
	check(t, err)
	check(t, os.WriteFile(filepath.Join(dir, "overlay.json"), overlay, 0o644))
	run(t, root, "go", "build", "-buildvcs=false", "-overlay", filepath.Join(dir, "overlay.json"), "-o", dir+"/",
		"-ldflags", "-s -X github.com/tidewater/relay/server/internal/core/version.release="+release, "./server/cmd/...", "./lab/cmd/relay-lab")
	return filepath.Join(dir, "relay")
}

func (e edit) apply(t *testing.T, dir string) {
	t.Helper()
	text, err := os.ReadFile(filepath.Join(dir, e.file))
	check(t, err)
	pattern := regexp.MustCompile(e.pattern)
	if n := len(pattern.FindAll(text, -1)); n != 1 {
		t.Fatalf("%s has %d matches of %s, want one", e.file, n, e.pattern)
	}
	check(t, os.WriteFile(filepath.Join(dir, e.file), pattern.ReplaceAll(text, []byte(e.with)), 0o644))
}

func run(t *testing.T, dir string, argv ...string) {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), argv[0], argv[1:]...)
	cmd.Dir, cmd.Env = dir, append(os.Environ(), "CGO_ENABLED=0")
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%s: %v\n%s", strings.Join(argv, " "), err, out)
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
