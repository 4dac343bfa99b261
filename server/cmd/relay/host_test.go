package main

import (
	"testing"

	"github.com/spf13/cobra"
)

// With no store it would look for a lab.
func TestAShutdownDoesNotGuessItsFleet(t *testing.T) {
	t.Setenv("RELAY_STATE_DIR", t.TempDir())
	for _, file := range []string{"stoer: a\n", ""} {
		if beginShutdown(t, file) == nil {
			t.Errorf("it ran with the file %q", file)
		}
	}
}

// The pinned datapath serves clients while their daemon is away.
func TestAShutdownWithNoDaemonDrainsDespiteAMistakeInTheFile(t *testing.T) {
	keepLastGood(t, nil)
	if err := beginShutdown(t, "front: {lnik: eth0}\n"); err != nil {
		t.Errorf("it drained nothing: %v", err)
	}
}

// beginShutdown runs 'relay host drain' with that file, up to where it would ask the store.
func beginShutdown(t *testing.T, file string) error {
	root, args := newRootCommand(), []string{"host", "drain", "--config", writeConfig(t, file)}
	root.SilenceUsage, root.SilenceErrors = true, true
	root.SetArgs(args)
	drain, _, _ := root.Find(args)
	drain.RunE = func(*cobra.Command, []string) error { return nil }
	return root.Execute()
}
