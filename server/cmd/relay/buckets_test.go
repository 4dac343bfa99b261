package main

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

func TestNoFleetIsMadeWithBucketsThatItsEgressCannotFill(t *testing.T) {
	const nowhere = os.DevNull + "/none" // so that a command which accepts its flags changes nothing
	for flags, advice := range map[string]string{
		"--connections 2000000 --egress 10.9.0.1":    "give a /26",
		"--connections 1000000 --egress 10.9.0.0/31": "give a /27",
		"--connections 1000000 --egress 10.9.0.0/27": "",
		"--connections 30000 --egress 10.9.0.1":      "",
		"--connections 1000000 --egress fd00:9::/64": "",
	} {
		for own, cmd := range map[string]*cobra.Command{
			"--gateway a=127.0.0.1 --store 127.0.0.1:1 --certs " + nowhere: newInitCommand(),
			"--host a=127.0.0.1 --out " + nowhere:                          newSetupCommand(),
		} {
			if err := cmd.ParseFlags(strings.Fields("--vip 192.0.2.1 " + own + " " + flags)); err != nil {
				t.Fatal(err)
			}
			got := fmt.Sprint(cmd.RunE(cmd, nil))
			if strings.Contains(got, "too few egress addresses") != (advice != "") || !strings.Contains(got, advice) {
				t.Errorf("%s %s: %s, want %q", cmd.Name(), flags, got, advice)
			}
		}
	}
}
