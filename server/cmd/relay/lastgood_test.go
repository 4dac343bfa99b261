package main

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/spf13/cobra"

	"github.com/tidewater/relay/server/internal/control/pki"
)

// keepLastGood does what a front's daemon does when it has joined the fleet.
func keepLastGood(t *testing.T, settings map[string]string) (own *pki.Identity, certs string, renew func() error) {
	t.Setenv("RELAY_STATE_DIR", t.TempDir())
	certs = t.TempDir()
	authority, err := pki.NewAuthority()
	if renew = func() error { return authority.Issue(certs, "front1") }; err == nil {
		err = renew()
	}
	own, failure := pki.Load(certs)
	if err := errors.Join(err, failure); err != nil {
		t.Fatal(err)
	}
	lastGood{Settings: settings, Stores: []string{"127.0.0.1:1"}}.keep(t.Context(), "front", own, slog.New(slog.DiscardHandler))
	return own, certs, renew
}

func TestADaemonKeepsForItsOwnUserAloneHowItReachesTheFleet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		own, certs, renew := keepLastGood(t, nil)
		if info, err := os.Stat(lastGoodPath("front")); err != nil || info.Mode().Perm() != 0o600 {
			t.Errorf("the copy is %v: %v", info, err)
		}
		err := renew()
		renewed := own.Certificate()
		synctest.Wait()
		if err := errors.Join(err, os.Remove(filepath.Join(certs, pki.KeyFile))); err != nil {
			t.Fatal(err)
		}
		if last, id := readLastGood("agent", "front"); !slices.Equal(last.Stores, []string{"127.0.0.1:1"}) || !id.Certificate().Equal(renewed) {
			t.Errorf("it has %q, and another certificate", last.Stores)
		}
		if _, id := readLastGood("agent"); id != nil {
			t.Error("a daemon that never ran has a copy")
		}
	})
}

func TestOnlyInAShutdownDoesADaemonStartDespiteAMistake(t *testing.T) {
	keepLastGood(t, map[string]string{"addr": "127.0.0.1", "link": "bond7"})
	start := func() (link string, _ error) {
		root, args := newRootCommand(), []string{"front", "--config", writeConfig(t, "lnik: eth0\n")}
		root.SilenceUsage, root.SilenceErrors = true, true
		root.SetArgs(args)
		front, _, _ := root.Find(args)
		front.RunE = func(*cobra.Command, []string) error { return nil }
		err := root.Execute()
		return front.Flag("link").Value.String(), err
	}
	release, err := askForLastGood()
	if link, failure := start(); errors.Join(err, failure, release()) != nil || link != "bond7" {
		t.Errorf("in a shutdown its link is %s: %v, %v", link, err, failure)
	}
	if _, err := start(); err == nil {
		t.Error("it hid the mistake from an operator")
	}
}
