package roll_test

import (
	"strings"
	"testing"
	"time"
)

func TestARollStopsAtAHostThatComesBackWithNoBackend(t *testing.T) {
	r := start(t, waitForFile)
	r.Names, r.HealthTimeout = []string{"gw1", "gw2"}, time.Second
	done := make(chan error, 1)
	go func() { _, err := r.run(); done <- err }()
	r.awaitWords("running the hook")
	first, second := r.Gateways[0], r.Gateways[1]
	if strings.Contains(r.said(), "gw2: running") {
		first, second = second, first
	}
	first.Worker().ReachBackends(true)
	r.touch("gw1")
	r.touch("gw2")
	r.awaitWords("waiting for it to be healthy")
	first.Worker().ReachBackends(false) // as a worker does, it notices only after the hook
	if err := <-done; err == nil || !strings.Contains(r.said()+err.Error(), "reaches none of its backends") || strings.Contains(r.said(), second.Name+": running") {
		t.Errorf("the roll: %v", err)
	}
}
