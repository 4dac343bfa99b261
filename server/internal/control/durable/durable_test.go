package durable_test

import (
	"errors"
	"os"
	"testing"

	"github.com/tidewater/relay/server/internal/control/durable"
)

func TestAnEditChangesOnlyTheContentsAndAllAtOnce(t *testing.T) {
	t.Chdir(t.TempDir())
	if err := errors.Join(os.WriteFile("file", []byte("old"), 0o700), os.WriteFile("file.new", nil, 0o600), os.Symlink("file", "link"), os.Link("file", "reader")); err != nil {
		t.Fatal(err)
	}
	if err := durable.Edit("link", []byte("new"), 0o644); err != nil {
		t.Fatal(err)
	}
	for name, want := range map[string]string{"file": "new", "reader": "old", "file.new": ""} {
		if got, err := os.ReadFile(name); string(got) != want || err != nil {
			t.Errorf("%s holds %q: %v", name, got, err)
		}
	}
	if info, err := os.Stat("file"); err != nil || info.Mode() != 0o700 {
		t.Errorf("it has lost its mode: %v", err)
	}
}
