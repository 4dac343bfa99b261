package main

import (
	"fmt"
	"testing"

	"github.com/tidewater/relay/server/internal/ops/cli"
)

// Those that are let through exit 1, since there are no certificates.
func TestNoFleetIsCreatedWithVIPsThatCannotWork(t *testing.T) {
	t.Setenv("RELAY_LAB", "")
	sixteen := ""
	for n := range 16 {
		sixteen += fmt.Sprintf("192.0.2.%d,", n+1)
	}
	for vips, want := range map[string]int{sixteen: 1, sixteen + "192.0.2.17": 2, "0.0.0.0": 2, "10.0.0.1": 2} {
		args := []string{"init", "--vip", vips, "--gateway", "a=10.0.0.1", "--store", "127.0.0.1", "--certs", t.TempDir(), "--config", writeConfig(t, "")}
		if code := cli.Run(t.Context(), newRootCommand(), args); code != want {
			t.Errorf("with %s it exited %d", vips, code)
		}
	}
}
