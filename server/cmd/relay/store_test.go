package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/tidewater/relay/server/internal/ops/cli"
)

// One that is let through exits 1, since no relay-store lies beside this test.
func TestAMemberWithNoListFoundsNoSecondStore(t *testing.T) {
	t.Setenv("RELAY_LAB", "")
	t.Setenv("PATH", "")
	used := t.TempDir()
	if err := os.Mkdir(filepath.Join(used, "member"), 0o700); err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		file, dir string
		code      int
	}{
		{"store: [a, b, c]", t.TempDir(), 2},
		{"store: [a, b, c]", used, 1},
		{"store: [a]", t.TempDir(), 1},
		{"store: [a, b]\nstore-member: {member: [a=10.0.0.1]}", t.TempDir(), 1},
	} {
		args := []string{"store", "--name", "a", "--addr", "10.0.0.1", "--data-dir", c.dir, "--config", writeConfig(t, c.file)}
		if code := cli.Run(t.Context(), newRootCommand(), args); code != c.code {
			t.Errorf("%+v: it exited %d", c, code)
		}
	}
}
