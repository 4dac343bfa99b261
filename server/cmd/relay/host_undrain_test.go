package main

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/tidewater/relay/server/internal/ops/admin"
	"github.com/tidewater/relay/server/internal/testkit/agenttest"
)

// With the note gone, it no longer matters whether the store keeps the order.
func TestABootDropsItsNoteForAnOperatorWithoutWaitingForAWorker(t *testing.T) {
	f := agenttest.StartUnhurried(t, 2)
	h := &host{name: "gw1", named: true, note: filepath.Join(t.TempDir(), "note")}
	ignore := func(admin.Progress) {}
	if err := errors.Join(os.WriteFile(h.note, nil, 0o600), f.Admin().DrainHost(t.Context(), "gw1", admin.DrainOptions{}, ignore)); err != nil {
		t.Fatal(err)
	}
	f.Gateways[0].StopAgent() // so that no worker is reported
	if err := h.undrainIn(t.Context(), f.Admin(), ignore); err != nil {
		t.Error(err)
	}
	if _, err := os.Stat(h.note); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the note is still there: %v", err)
	}
}
