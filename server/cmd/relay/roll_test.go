package main

import (
	"strings"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/ops/roll"
)

func TestARollWatchesForARebootUnlessItIsToldWhetherOneComes(t *testing.T) {
	for flags, want := range map[string]time.Duration{
		"": 15 * time.Second, "--reboots": time.Second, "--reboots=false": time.Second, "--healthy-for 0s": 0, "--reboots --healthy-for 1m": time.Minute,
	} {
		cmd := newRollCommand()
		if err := cmd.ParseFlags(strings.Fields(flags)); err != nil || healthyFor(cmd) != want {
			t.Errorf("with %q it waits %v: %v", flags, healthyFor(cmd), err)
		}
	}
}

func TestAResumedRollRefusesToBeNarrowed(t *testing.T) {
	c := roll.Config{Hook: "true", Parallel: 1, HookTimeout: 1, HealthTimeout: 1, LockTimeout: time.Hour, Resume: true, Only: "fronts"}
	if err := checkRoll(c); err == nil || !strings.Contains(err.Error(), "--only") {
		t.Errorf("it would roll the gateways too: %v", err)
	}
}
