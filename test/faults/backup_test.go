package faults

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/tidewater/relay/test/faults/rig"
)

// Every daemon is new, so none sees the store's revision go back.
func TestTheBuriedCannotReturnThroughABackup(t *testing.T) {
	r := rig.Start(t, withStores(1))
	its, others := r.Split(64, "gw2")
	buried := r.Record("gw2").Peer
	disk, backup := filepath.Join(r.Dir(), "nodes/store1/disk"), t.TempDir()
	r.Do("kill", "store1")
	r.Check(os.CopyFS(backup, os.DirFS(disk)))
	r.Do("restart", "store1")
	r.Do("kill-agent", "gw2")
	r.Do("cut", "gw2")
	r.AwaitService()

	r.Do("kill", "store1")
	r.Check(os.RemoveAll(disk))
	r.Check(os.CopyFS(disk, os.DirFS(backup)))
	r.Do("restart-agent", "gw1", "gw3", "front1", "front2")
	r.Check(r.KillRouter())
	r.Do("heal", "gw2")
	r.Do("restart", "store1")
	r.Check(r.StartRouter())
	r.Do("restart-agent", "gw2")
	r.Eventually("gw2 joined anew", func() bool { g := r.Record("gw2"); return g.Peer != buried && g.TakesBuckets() })
	r.ExpectEchoes(others)
	r.ExpectResets(its)
	r.MustRelay("drain", "gw1")
	r.ExpectEchoes(others)
	r.AwaitService()
}
