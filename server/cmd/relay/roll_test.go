package main

import (
	"strings"
	"testing"
	"time"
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
