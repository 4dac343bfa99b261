package faults

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/lab/test/faults/rig"
)

func TestAFleetThatHasAllRebootedBelievesNoBackup(t *testing.T) {
	r := rig.Start(t, small)
	disk, backup := filepath.Join(r.Dir(), "nodes/store1/disk"), t.TempDir()
	r.MustRelay("drain", "gw1")
	r.Do("kill", "store1")
	r.Check(os.CopyFS(backup, os.DirFS(disk)))
	r.Do("restart", "store1")
	r.MustRelay("undrain", "gw1")
	r.MustRelay("drain", "gw2", "front2")

	nodes := []string{"gw2", "front2", "gw1", "front1"}
	r.Do("kill", append(nodes, "store1")...)
	r.Check(os.RemoveAll(disk))
	r.Check(os.CopyFS(disk, os.DirFS(backup)))
	r.Do("restart", "store1")
	var booting errgroup.Group // together, for each waits for the others
	for _, node := range nodes {
		booting.Go(func() error { return r.Fault(t.Context(), "restart", node, "") })
	}
	r.Check(booting.Wait())
	r.AwaitService()
	awaitRestored(t, r)
	r.Eventually("just gw2 and front2 were drained", func() bool {
		m, _ := r.Store.Members(t.Context())
		front, _ := m.FrontNamed("front2")
		return r.Record("gw1").Mode == fleet.Serving && r.Record("gw2").Mode == fleet.Drained && front.Mode == fleet.Drained
	})
}
