package main

import (
	"os"
	"strings"
	"testing"
)

// A proxy exits if the network is not up yet, and by default systemd gives up after five starts.
func TestSystemdNeverGivesUpOnAProxy(t *testing.T) {
	for _, name := range []string{"relay-proxy@.service", "relay-proxy-log.service"} {
		text, err := os.ReadFile("../../../deploy/systemd/" + name)
		unit, service, _ := strings.Cut(string(text), "[Service]")
		if !strings.Contains(unit, "\nStartLimitIntervalSec=0\n") || !strings.Contains(service, "\nRestartSec=") {
			t.Errorf("%s needs StartLimitIntervalSec=0, and a RestartSec: %v", name, err)
		}
	}
}
