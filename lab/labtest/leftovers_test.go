package labtest

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/tidewater/relay/server/lab"
)

func TestALabWhoseOwnerWasKilledIsSwept(t *testing.T) {
	f := Start(t, lab.Options{Gateways: 1, Fronts: 1, Workers: 1, EchoOnly: true})
	sweep(t, owners)
	if _, err := os.Stat(f.Dir()); err != nil {
		t.Fatalf("a lab with a living owner was taken down: %v", err)
	}
	abandoned := t.TempDir()
	if err := os.WriteFile(filepath.Join(abandoned, f.Options().Name), nil, 0o644); err != nil {
		t.Fatal(err)
	}
	sweep(t, abandoned)
	if _, err := os.Stat(f.Dir()); err == nil {
		t.Error("a lab whose mark nobody holds is still there")
	}
}
