package labtest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/internal/delay"
)

// BinDir returns a directory with the lab's programs, built from the current source.
func BinDir(t testing.TB) string {
	t.Helper()
	return must(t, buildShipped)
}

// SabotagedBinDir is like BinDir, but the daemons can be told to fail. See package sabotage.
// Its gates also run as on hosts with kernels of their own.
func SabotagedBinDir(t testing.TB) string {
	t.Helper()
	return must(t, buildSabotaged)
}

// BuildRival builds the programs with a tag, where the bench looks for them: under BinDir.
func BuildRival(t testing.TB, tag string) {
	t.Helper()
	must(t, func() (string, error) { return build(filepath.Join("test", tag), tag) })
}

// builtVariable names the checkout whose programs a parent process has built.
const builtVariable = "LABTEST_BUILT"

// BuildForChildren builds the programs once for all the test processes that this one starts.
// Otherwise each would check them in turn, while its cores stood idle.
func BuildForChildren() error {
	for _, build := range []func() (string, error){buildShipped, buildSabotaged} {
		if _, err := build(); err != nil {
			return err
		}
	}
	return os.Setenv(builtVariable, Root())
}

func buildUnlessBuilt(name, tags string) (string, error) {
	if os.Getenv(builtVariable) == Root() {
		return filepath.Join(Root(), "bin", name), nil
	}
	return build(name, tags)
}

var (
	buildShipped   = sync.OnceValues(func() (string, error) { return buildUnlessBuilt("test", "") })
	buildSabotaged = sync.OnceValues(func() (string, error) { return buildUnlessBuilt("sabotaged", "sabotage") })
)

func must(t testing.TB, build func() (string, error)) string {
	t.Helper()
	dir, err := build()
	if err != nil {
		t.Fatal(err)
	}
	return dir
}

// Root returns the top of the checkout.
func Root() string {
	_, here, _, _ := runtime.Caller(0)
	return filepath.Join(here, "../../..")
}

// All test processes of a checkout share one directory, so only the first of them links.
func build(name, tags string) (string, error) {
	if os.Getenv(delay.Variable) != "" {
		tags += "," + delay.Tag
	}
	root := Root()
	dir := filepath.Join(root, "bin", name)
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return "", err
	}
	lock, err := lockFile(filepath.Join(dir, ".lock"), unix.LOCK_EX)
	if err != nil {
		return "", err
	}
	defer lock.Close()

	for _, args := range [][]string{
		{"-tags", tags, "-o", dir + "/", "./server/cmd/...", "./lab/cmd/relay-lab", "./proxy/cmd/...", "./examples/echo", "./examples/tidewater"},
		{"-tags", tags + ",skew", "-o", dir + "/skew/", "./server/cmd/relay"},
	} {
		cmd := exec.Command("go", append([]string{"build", "-buildvcs=false"}, args...)...)
		cmd.Dir, cmd.Env = root, append(os.Environ(), "CGO_ENABLED=0")
		if out, err := cmd.CombinedOutput(); err != nil {
			return "", fmt.Errorf("build the lab's programs: %w\n%s", err, out)
		}
	}
	return dir, dependOn(root)
}

// dependOn lists the checkout's directories, because "go test" reuses a result
// until a file that the test process itself touched has changed.
func dependOn(root string) error {
	return filepath.WalkDir(root, func(path string, entry os.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if entry.IsDir() && slices.Contains([]string{".git", "bin", "node_modules"}, entry.Name()) {
			return filepath.SkipDir
		}
		return nil
	})
}
