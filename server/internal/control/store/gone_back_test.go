package store_test

import (
	"errors"
	"os"
	"testing"

	"github.com/tidewater/relay/server/internal/control/store"
)

func TestAStaleReadDoesNotEmptyTheStore(t *testing.T) {
	e, _, _ := startFleet(t)
	past, err := e.SetBarrier(e.ctx)
	e.check(err)
	e.addFronts("front1")
	m := e.memory()
	m.Revision = past.Number + 1

	e.server.SetStale(past.Number)
	if _, err := e.Members(e.ctx); !errors.Is(err, store.ErrUnreachable) {
		t.Errorf("a daemon that has seen more got: %v", err)
	}
	if g, err := e.connect("127.0.0.1").Remind(e.ctx, m, noEpoch); err != nil || g != past.Generation {
		t.Errorf("one that only remembers more got generation %q: %v", g, err)
	}
	e.server.SetStale(0)
	if now, err := e.SetBarrier(e.ctx); err != nil || now.Generation != past.Generation {
		t.Errorf("the store was emptied: %v", err)
	}
}

func TestABackupThatLacksOnlyAMoveIsDiscardedThoughItsRevisionWasBumped(t *testing.T) {
	e, gw1, _ := startFleet(t)
	backup := t.TempDir()
	e.server.Stop()
	e.check(os.CopyFS(backup, os.DirFS(e.server.Dir)))
	e.server.Start()
	e.eventually(func() error { _, err := e.Layout(e.ctx); return err })
	moved := gw1.Holdings
	moved.Claims = append(moved.Claims[:0:0], moved.Claims...)
	moved.Claims[0].Epoch++
	e.check(e.publish(gw1, moved))

	e.server.ReplaceDisk(backup)
	e.server.Bump(100)
	e.eventually(func() error {
		if _, err := e.Layout(e.ctx); err == nil {
			t.Fatal("it took the backup for the store that it had written to")
		} else if !errors.Is(err, store.ErrNoFleet) {
			return err
		}
		return nil
	})
}
