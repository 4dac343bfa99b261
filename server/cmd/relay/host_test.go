package main

import (
	"testing"

	"github.com/spf13/cobra"
)

// shutdownFlags returns what 'relay host drain' would run with.
func shutdownFlags(t *testing.T, file string) (got string, err error) {
	t.Helper()
	t.Setenv("RELAY_CONFIG", writeConfig(t, file))
	root := newRootCommand()
	root.SilenceUsage, root.SilenceErrors = true, true
	args := []string{"host", "drain"}
	root.SetArgs(args)
	drain, _, _ := root.Find(args)
	drain.RunE = func(cmd *cobra.Command, _ []string) error {
		got = cmd.Flag("store").Value.String() + " " + cmd.Flag("name").Value.String() + " " + cmd.Flag("certs").Value.String()
		return nil
	}
	err = root.Execute()
	return got, err
}

func TestAShutdownReadsPastMistakesInTheFile(t *testing.T) {
	const store, agent = "store:\n- a\n# the other\n\n- b\n", "agent:\n  name: gw1\n  certs: /c\n"
	for _, file := range []string{
		store + agent,
		store + "front:\n  log-fromat: json\n" + agent,
		store + "frnot:\n  name: other\n" + agent,
		store + "front:\n\tlink: eth1\n" + agent,
		store + "---\n" + agent,
		store + "agent:\n  lnik: eth1\n  mtu: big\n  name: gw1\n  name: other\n  certs: /c\n",
		"link: [\n" + store + agent,
		"addr: 10.0.0.256\nlink eth1\nstore: [\n  a, b\n]\n" + agent,
	} {
		if got, err := shutdownFlags(t, file); got != "[a,b] gw1 /c" || err != nil {
			t.Errorf("%q: got %q, %v", file, got, err)
		}
	}
}

// With no store it would look for a lab.
func TestAShutdownDoesNotGuessItsFleet(t *testing.T) {
	if got, err := shutdownFlags(t, "stoer: a\n"); err == nil {
		t.Errorf("it ran with %q", got)
	}
}
