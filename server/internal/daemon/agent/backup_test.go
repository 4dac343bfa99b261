package agent_test

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"testing"

	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/fleet"
)

func TestAnOldBackupCutsOffNoFront(t *testing.T) {
	f, _ := start(t, 1)
	s, g, backup := f.Admin().Store(), f.Gateways[0], t.TempDir()
	f.Store.Stop()
	check(t, os.CopyFS(backup, os.DirFS(f.Store.Dir)))
	f.Store.Start()
	for range 20 { // a backup is seldom only a write or two behind
		f.Eventually(func() error { _, err := s.SetBarrier(t.Context()); return err })
	}
	front := fleet.Front{Name: "newer", Addr: netip.MustParseAddr("10.0.1.1"), Mode: fleet.Serving}
	f.Eventually(func() error { return s.AddFront(t.Context(), front) })
	takes := func() error {
		if !g.TakesTunnelFrom(front.Addr) {
			return errors.New("the gate does not take the front's packets")
		}
		return nil
	}
	f.Eventually(takes)

	g.StopAgent()
	f.Store.ReplaceDisk(backup)
	g.StartAgent()
	s = f.NewAdmin().Store() // the old one would notice the backup itself
	f.Eventually(func() error {
		m, err := s.Members(t.Context())
		if _, known := m.FrontNamed(front.Name); err == nil && !known {
			return errors.New("the store lacks the front")
		}
		return errors.Join(err, takes())
	})
}

func TestABackupThatHasBeenWrittenToLetsNoRemovedAddressTunnel(t *testing.T) {
	f, _ := start(t, 1)
	s, g, backup := f.Admin().Store(), f.Gateways[0], t.TempDir()
	front := fleet.Front{Name: "removed", Addr: netip.MustParseAddr("10.0.1.1"), Mode: fleet.Drained}
	takes := func(want bool) {
		t.Helper()
		f.Eventually(func() error {
			m, err := s.Members(t.Context())
			if _, known := m.FrontNamed(front.Name); known != want || g.TakesTunnelFrom(front.Addr) != want {
				return fmt.Errorf("the store must list the front, and the gate take its packets: %v", want)
			}
			return err
		})
	}
	check(t, s.AddFront(t.Context(), front))
	takes(true)
	f.Store.Stop()
	check(t, os.CopyFS(backup, os.DirFS(f.Store.Dir)))
	f.Store.Start()
	var all store.Fronts
	f.Eventually(func() (err error) { all, err = s.Fronts(t.Context()); return err })
	check(t, all.Remove(t.Context(), front.Name))
	takes(false)

	g.StopAgent()
	last, err := s.SetBarrier(t.Context())
	check(t, err)
	f.Store.ReplaceDisk(backup)
	s = f.NewAdmin().Store() // the old one would notice the backup itself
	for now := (store.Revision{}); now.Number <= last.Number; {
		f.Eventually(func() (err error) { now, err = s.SetBarrier(t.Context()); return err })
	}
	g.StartAgent()
	takes(false)
}
